// The Java service under Jetty, whose threads take turns at polling and at serving.

import java.io.IOException;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.AbstractHandler;

public class JettyService {
  public static void main(String[] arguments) throws Exception {
    var service = Service.start(arguments[0]);
    var server = new Server(service.address());
    server.setHandler(new AbstractHandler() {
      public void handle(String path, Request base, HttpServletRequest in, HttpServletResponse out)
          throws IOException {
        base.setHandled(true);
        service.answer(path, in.getRemoteAddr() + ":" + in.getRemotePort(), length -> {
          out.setContentLength(length);
          return out.getOutputStream();
        });
      }
    });
    server.start();
  }
}
