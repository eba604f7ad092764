// The Java service under Tomcat.

import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.apache.catalina.startup.Tomcat;

public class TomcatService {
  public static void main(String[] arguments) throws Exception {
    var service = Service.start(arguments[0]);
    var tomcat = new Tomcat();
    tomcat.setBaseDir(System.getProperty("java.io.tmpdir"));
    tomcat.setPort(service.address().getPort());
    tomcat.getConnector().setProperty("address", service.address().getHostString());
    tomcat.getConnector().setProperty("maxThreads", service.setting("workers"));
    tomcat.getConnector().setProperty("maxKeepAliveRequests", "-1");
    var servlet = new HttpServlet() {
      protected void doGet(HttpServletRequest in, HttpServletResponse out) throws IOException {
        service.answer(in.getRequestURI(), in.getRemoteAddr() + ":" + in.getRemotePort(), length -> {
          out.setContentLength(length);
          return out.getOutputStream();
        });
      }
    };
    Tomcat.addServlet(tomcat.addContext("", null), "lab", servlet).addMapping("/");
    tomcat.start();
    tomcat.getServer().await();
  }
}
