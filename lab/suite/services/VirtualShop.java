// Serves alike.js on a virtual thread for each connection. A request makes up to three calls, each
// after a sleep, and so on any carrier. Its arguments are its port, the store's and a seed.
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

public class VirtualShop {
  static final InetAddress HOST = InetAddress.getLoopbackAddress();
  static final Queue<Socket> idle = new ConcurrentLinkedQueue<>();

  static String read(Socket socket) throws IOException {
    byte[] bytes = new byte[4096];
    int size = socket.getInputStream().read(bytes);
    if (size < 0) throw new IOException("closed");
    return new String(bytes, 0, size);
  }

  static void serve(Socket client, int storePort, Random dice) {
    try (client) {
      while (true) {
        String request = read(client).split("lab: ")[1].split("\r")[0];
        for (int calls = dice.nextInt(4); calls > 0; --calls) {
          Thread.sleep(dice.nextInt(10));
          Socket store = idle.poll();
          if (store == null) store = new Socket(HOST, storePort);
          String call = "GET /stock HTTP/1.1\r\nhost: store\r\nlab: " + request + "\r\n\r\n";
          store.getOutputStream().write(call.getBytes());
          while (!read(store).endsWith("ok$")) continue;
          idle.add(store);
        }
        client.getOutputStream().write("HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nok$".getBytes());
      }
    } catch (IOException | InterruptedException gone) {
      // Its client has left.
    }
  }

  public static void main(String[] arguments) throws IOException {
    ServerSocket server = new ServerSocket(Integer.parseInt(arguments[0]), 256, HOST);
    Random dice = new Random(Long.parseLong(arguments[2]));
    while (true) {
      Socket client = server.accept();
      Thread.startVirtualThread(() -> serve(client, Integer.parseInt(arguments[1]), dice));
    }
  }
}
