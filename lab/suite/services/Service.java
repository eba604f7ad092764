// A middle tier in Java: the JDK's HTTP server with a pool of `workers`, over PostgreSQL by JDBC.
// `trouble`: monitor (a report holds the rates' monitor), lock (a ReentrantLock), connections (it
// takes every pooled connection) or gc (it asks for full collections of a large heap).
// `virtual`: each request has a virtual thread.
// `pause_ms`: every other request first sleeps so long.

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;

public class Service {
  record Backend(String host, String address, int pool) {}

  record Pooled(Connection connection, String client) {}

  interface Reply {
    OutputStream begin(int length) throws IOException;
  }

  static final int HOP_BASE = 16;
  static final byte[] BODY = "ok\n".getBytes();

  final JsonObject config;
  final Backend backend;
  final BlockingQueue<Pooled> idle;
  final FileOutputStream truth;
  final Object rates = new Object();
  final ReentrantLock limits = new ReentrantLock();
  final List<long[]> ballast = new ArrayList<>();
  long conversions;
  long checks;

  Service(JsonObject config) throws IOException, SQLException {
    this.config = config;
    var stage = config.getAsJsonArray("stages").get(0).getAsJsonArray();
    backend = new Gson().fromJson(stage.get(0), Backend.class);
    truth = new FileOutputStream(setting("truth"), true);
    idle = new ArrayBlockingQueue<>(backend.pool);
    for (int i = 0; i < backend.pool; i++) {
      var url = "jdbc:postgresql://" + backend.address + "/postgres?user=lab";
      var connection = DriverManager.getConnection(url);
      var port = connection.createStatement().executeQuery("select inet_client_port()");
      port.next();
      idle.add(new Pooled(connection, "127.0.0.1:" + port.getInt(1)));
    }
  }

  String setting(String name) {
    return config.get(name).getAsString();
  }

  static String hopLine(long request, long hop, String host, String client, long start) {
    return hopLine(request, hop, host, client, start, 0);
  }

  static String hopLine(long request, long hop, String host, String client, long start, int stream) {
    var line = new JsonObject();
    if (stream != 0) line.addProperty("stream", stream);
    line.addProperty("type", "hop");
    line.addProperty("request", request);
    line.addProperty("hop", hop);
    line.addProperty("parent", hop < HOP_BASE ? null : Long.valueOf(hop / HOP_BASE));
    line.addProperty("host", host);
    line.addProperty("client", client);
    line.addProperty("start_mono_ns", start);
    line.addProperty("end_mono_ns", System.nanoTime());
    return line + "\n";
  }

  String update(long request, long hop, String account) throws InterruptedException, SQLException {
    Pooled pooled = idle.take();
    try (var statement = pooled.connection.createStatement()) {
      long start = System.nanoTime();
      statement.execute("update accounts set balance = balance + 1 where id = " + account);
      return hopLine(request, hop, backend.host, pooled.client, start);
    } finally {
      idle.add(pooled);
    }
  }

  // Does a request's work, and returns the truth of its call.
  String perform(long request, long hop, String account) throws IOException {
    synchronized (rates) {
      conversions++;
    }
    limits.lock();
    checks++;
    limits.unlock();
    try {
      if (config.has("pause_ms") && request % 2 == 0) Thread.sleep(config.get("pause_ms").getAsLong());
      return update(request, hop * HOP_BASE + 1, account);
    } catch (InterruptedException | SQLException error) {
      throw new IOException(error);
    }
  }

  void answer(String target, String client, Reply reply) throws IOException {
    answer(target, client, 0, reply);
  }

  void answer(String target, String client, int stream, Reply reply) throws IOException {
    long start = System.nanoTime();
    String[] path = target.split("/");
    long request = Long.parseLong(path[2]);
    long hop = Long.parseLong(path[3]);
    String lines = perform(request, hop, path[4]);
    OutputStream body = reply.begin(BODY.length);
    truth.write((lines + hopLine(request, hop, setting("host"), client, start, stream)).getBytes());
    body.write(BODY);
  }

  void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String client = exchange.getRemoteAddress().toString().substring(1);
      answer(exchange.getRequestURI().getPath(), client, length -> {
        exchange.sendResponseHeaders(200, length);
        return exchange.getResponseBody();
      });
    }
  }

  void troubleOnce(long milliseconds) throws InterruptedException {
    switch (setting("trouble")) {
      case "gc" -> System.gc();
      case "monitor" -> {
        synchronized (rates) {
          Thread.sleep(milliseconds);
        }
      }
      case "lock" -> {
        limits.lock();
        Thread.sleep(milliseconds);
        limits.unlock();
      }
      default -> {
        var taken = new ArrayList<Pooled>();
        while (taken.size() < backend.pool) taken.add(idle.take());
        Thread.sleep(milliseconds);
        idle.addAll(taken);
      }
    }
  }

  void makeTrouble() {
    try {
      while (true) {
        Thread.sleep(300);
        if (new File(setting("trouble_file")).exists()) {
          troubleOnce(config.get("trouble_ms").getAsLong());
        }
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  static Service start(String settings) throws IOException, SQLException {
    var service = new Service(new Gson().fromJson(settings, JsonObject.class));
    if (service.setting("trouble").equals("gc")) {
      for (int i = 0; i < 2_000_000; i++) service.ballast.add(new long[2]);
      System.gc();
    }
    if (!service.setting("trouble").isEmpty()) new Thread(service::makeTrouble, "report").start();
    return service;
  }

  InetSocketAddress address() {
    String[] listen = setting("listen").split(":");
    return new InetSocketAddress(listen[0], Integer.parseInt(listen[1]));
  }

  // By name, since Debian's compiler knows none.
  static Executor virtualThreads() throws ReflectiveOperationException {
    return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var service = start(arguments[0]);
    var server = HttpServer.create(service.address(), 4096);
    server.createContext("/", service::answer);
    server.setExecutor(service.config.has("virtual")
        ? virtualThreads()
        : Executors.newFixedThreadPool(service.config.get("workers").getAsInt()));
    server.start();
  }
}
