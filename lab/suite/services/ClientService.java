// A middle tier whose workers each wait while other threads do the I/O of their call.
// `client`: the JDK's HTTP client (send, or sendAsync), or two of Netty's event loops (netty).

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.nio.NioEventLoopGroup;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;

public class ClientService {
  interface Client {
    void call(String path) throws Exception;
  }

  static Client clientFor(JsonObject config) throws IOException {
    var netty = new NettyService(config);
    var loops = new NioEventLoopGroup(2);
    var jdk = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    String origin = "http://" + netty.backend.getHostString() + ":" + netty.backend.getPort();
    Function<String, HttpRequest> get = path -> HttpRequest.newBuilder(URI.create(origin + path)).build();
    return switch (config.get("client").getAsString()) {
      case "send" -> path -> jdk.send(get.apply(path), BodyHandlers.discarding());
      case "sendAsync" -> path -> jdk.sendAsync(get.apply(path), BodyHandlers.discarding()).join();
      default -> path -> {
        var answer = new CompletableFuture<>();
        netty.callOnAnyLoop(loops, NettyService.get(path), () -> answer.complete(null));
        answer.join();
      };
    };
  }

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var config = new Gson().fromJson(arguments[0], JsonObject.class);
    var truth = new FileOutputStream(config.get("truth").getAsString(), true);
    Client client = clientFor(config);
    var server = HttpServer.create(NettyService.parse(config.get("listen").getAsString()), 4096);
    server.createContext("/", exchange -> {
      try (exchange) {
        long start = System.nanoTime();
        String[] path = exchange.getRequestURI().getPath().split("/");
        long request = Long.parseLong(path[2]);
        long hop = Long.parseLong(path[3]);
        client.call("/commit/" + request + "/" + (hop * Service.HOP_BASE + 1) + "/" + path[4]);
        exchange.sendResponseHeaders(200, Service.BODY.length);
        String peer = exchange.getRemoteAddress().toString().substring(1);
        truth.write(Service.hopLine(request, hop, "java", peer, start).getBytes());
        exchange.getResponseBody().write(Service.BODY);
      } catch (Exception error) {
        throw new IOException(error);
      }
    });
    server.setExecutor(Executors.newFixedThreadPool(64));
    server.start();
  }
}
