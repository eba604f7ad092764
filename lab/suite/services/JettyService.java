// The Java service under Jetty, whose threads take turns at polling and at serving.

import java.io.IOException;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.http2.server.HttpTransportOverHTTP2;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.AbstractHandler;

public class JettyService {
  public static void main(String[] arguments) throws Exception {
    var service = Service.start(arguments[0]);
    var server = new Server(service.address());
    if (service.config.has("http2"))
      ((ServerConnector) server.getConnectors()[0])
          .addConnectionFactory(new HTTP2CServerConnectionFactory(new HttpConfiguration()));
    server.setHandler(new AbstractHandler() {
      public void handle(String path, Request base, HttpServletRequest in, HttpServletResponse out)
          throws IOException {
        base.setHandled(true);
        int stream = base.getHttpChannel().getHttpTransport() instanceof HttpTransportOverHTTP2 h2
            ? h2.getStream().getId() : 0;
        service.answer(path, in.getRemoteAddr() + ":" + in.getRemotePort(), stream, length -> {
          out.setContentLength(length);
          return out.getOutputStream();
        });
      }
    });
    server.start();
  }
}
