// Follows the plans of lab/suite/plans.py on the JDK's HTTP server, with pools or virtual threads.

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

public class PlanService {
  static JsonObject config;
  static FileOutputStream truth;
  static Executor starter = task -> new Thread(task).start();
  static Executor helpers = Executors.newFixedThreadPool(32);
  static final ConcurrentLinkedDeque<Socket> idle = new ConcurrentLinkedDeque<>();
  static final BlockingQueue<Runnable> jobs = new ArrayBlockingQueue<>(64);

  final HttpExchange exchange;
  final long start = System.nanoTime();
  final long request;
  final String client;
  final AtomicLong calls = new AtomicLong(Service.HOP_BASE);

  PlanService(HttpExchange exchange) {
    this.exchange = exchange;
    request = Long.parseLong(exchange.getRequestURI().getPath().split("/")[2]);
    client = exchange.getRemoteAddress().toString().substring(1);
  }

  static InetSocketAddress address(JsonObject holder, String name) {
    String[] parts = holder.get(name).getAsString().split(":");
    return new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
  }

  boolean call(int patience) throws IOException {
    Socket link = idle.poll();
    if (link == null) {
      var store = config.getAsJsonArray("stages").get(0).getAsJsonArray().get(0);
      link = new Socket();
      link.connect(address(store.getAsJsonObject(), "address"));
    }
    link.setSoTimeout(patience);
    String text = "GET /commit/%d/%d/1 HTTP/1.1\r\nHost: lab\r\nPadding: %s\r\n\r\n".formatted(
        request, calls.incrementAndGet(), "x".repeat(1 + (int) (Math.random() * 200)));
    link.getOutputStream().write(text.getBytes());
    try {
      link.getInputStream().read(new byte[4096]);
    } catch (SocketTimeoutException late) {
      link.close();
      return false;
    }
    idle.push(link);
    return true;
  }

  void reply(boolean whole) throws IOException {
    if (whole) {
      String host = config.get("host").getAsString();
      truth.write(Service.hopLine(request, 1, host, client, start).getBytes());
    }
    if (exchange.getResponseCode() < 0) exchange.sendResponseHeaders(200, Service.BODY.length);
    if (whole) exchange.getResponseBody().write(Service.BODY);
    exchange.getResponseBody().flush();
    if (whole) exchange.close();
  }

  void take(JsonObject step) throws IOException, InterruptedException {
    int patience = config.get("patience_ms").getAsInt();
    Runnable task = () -> follow(step.getAsJsonArray("steps"));
    switch (step.get("do").getAsString()) {
      case "call" -> call(0);
      case "sleep" -> Thread.sleep((long) (Math.random() * config.get("sleep_ms").getAsInt()));
      case "cancel" -> call(patience);
      case "retry" -> {
        if (!call(patience)) call(0);
      }
      case "head" -> reply(false);
      case "reply" -> reply(true);
      case "start" -> starter.execute(task);
      case "queue" -> jobs.put(task);
      default -> {
        var done = new CountDownLatch(1);
        helpers.execute(() -> {
          task.run();
          done.countDown();
        });
        done.await(patience, TimeUnit.MILLISECONDS);
      }
    }
  }

  void follow(JsonArray steps) {
    try {
      for (var step : steps) take(step.getAsJsonObject());
    } catch (IOException | InterruptedException clientLeft) {
      exchange.close();
    }
  }

  static void takeJobs() {
    try {
      while (true) jobs.take().run();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    config = new Gson().fromJson(arguments[0], JsonObject.class);
    truth = new FileOutputStream(config.get("truth").getAsString(), true);
    var server = HttpServer.create(address(config, "listen"), 4096);
    server.setExecutor(Executors.newFixedThreadPool(16));
    if (config.has("virtual")) server.setExecutor(starter = helpers = Service.virtualThreads());
    for (int i = 0; i < config.get("takers").getAsInt(); i++) starter.execute(PlanService::takeJobs);
    var plans = config.getAsJsonArray("plans");
    server.createContext("/", exchange -> {
      var served = new PlanService(exchange);
      served.follow(plans.get((int) (served.request % plans.size())).getAsJsonArray());
    });
    server.start();
  }
}
