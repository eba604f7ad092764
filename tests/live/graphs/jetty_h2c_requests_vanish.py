"""Java's own HttpClient calls Jetty 9 with h2c enabled. stitch lists 1 of its 100 requests.

That client asks for an upgrade by default. Jetty's 101 has no `Upgrade` header.
CONTROL=1: the client is told to use HTTP/1.1. Needs a JDK and libjetty9-java.
"""

from tests.live.support.recorded import finish, host, line, need, run, verdict, write

write(
    "Server.java",
    """import javax.servlet.http.*;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.server.*;
public class Server extends org.eclipse.jetty.server.handler.AbstractHandler {
  public void handle(String path, Request own, HttpServletRequest request, HttpServletResponse reply) {
    try { Thread.sleep(50); } catch (InterruptedException e) {}
    reply.setStatus(503);
    own.setHandled(true);
  }
  public static void main(String[] words) throws Exception {
    var server = new org.eclipse.jetty.server.Server();
    var settings = new HttpConfiguration();
    var port = new ServerConnector(server, new HttpConnectionFactory(settings), new HTTP2CServerConnectionFactory(settings));
    port.setPort(8001);
    server.addConnector(port);
    server.setHandler(new Server());
    server.start();
  }
}""",  # noqa: E501
)
write(
    "Client.java",
    """import java.net.http.*;
public class Client {
  public static void main(String[] words) throws Exception {
    var builder = HttpClient.newBuilder();
    if (System.getenv("CONTROL") != null) builder.version(HttpClient.Version.HTTP_1_1);
    var client = builder.build();
    var request = HttpRequest.newBuilder(java.net.URI.create("http://127.0.0.1:8001/orders")).build();
    for (int n = 0; n < 100; n++)
      System.out.println(client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode());
  }
}""",  # noqa: E501
)
parts = "server http io util http2-server http2-common http2-hpack".split()
jars = ":".join(
    [f"/usr/share/java/jetty9-{part}.jar" for part in parts]
    + ["/usr/share/java/servlet-api.jar", "."]
)
built = run("javac", "-cp", jars, "Server.java", "Client.java")
need(built.returncode == 0, built.stderr)
host("api", ["java", "-Xmx200m", "-cp", jars, "Server"], 8001)
need(run("java", "Client").stdout.split() == ["503"] * 100, "the client lacks replies")
listed = finish()
for request in listed[:1]:
    print(line(request))
failed = sum(bool(r.get("failed")) for r in listed)
verdict(
    len(listed) == failed == 100,
    "100 failed requests",
    f"{len(listed)} of any origin, and {failed} failed",
)
