// A middle tier on two of Netty's event loops, which makes one call. With `workers`, a pool makes
// it and hands the reply back. Without, it goes out on any idle connection, whichever loop has that.

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.AttributeKey;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

public class NettyService {
  interface Handler {
    void handle(Channel channel, String message) throws Exception;
  }

  static final byte[] REPLY = "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok\n".getBytes();
  static final AttributeKey<Callable<?>> ON_ANSWER = AttributeKey.valueOf("onAnswer");

  final JsonObject config;
  final InetSocketAddress backend;
  final FileOutputStream truth;
  final ExecutorService workers;
  final Queue<Channel> idleChannels = new ConcurrentLinkedQueue<>();
  final Queue<Socket> idleSockets = new ConcurrentLinkedQueue<>();

  NettyService(JsonObject config) throws IOException {
    this.config = config;
    var stage = config.getAsJsonArray("stages").get(0).getAsJsonArray();
    backend = parse(stage.get(0).getAsJsonObject().get("address").getAsString());
    truth = new FileOutputStream(config.get("truth").getAsString(), true);
    var count = config.get("workers");
    workers = count == null ? null : Executors.newFixedThreadPool(count.getAsInt());
  }

  static InetSocketAddress parse(String address) {
    return new InetSocketAddress(address.split(":")[0], Integer.parseInt(address.split(":")[1]));
  }

  static byte[] get(String target) {
    return ("GET " + target + " HTTP/1.1\r\nHost: lab\r\n\r\n").getBytes();
  }

  // Each message is small enough to come in one read.
  static ChannelInitializer<Channel> onMessage(Handler handler) {
    return new ChannelInitializer<>() {
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws Exception {
            handler.handle(channel, bytes.toString(StandardCharsets.US_ASCII));
          }
        });
      }
    };
  }

  void serve(Channel client, String message) {
    long start = System.nanoTime();
    String[] path = message.split(" ")[1].split("/");
    long request = Long.parseLong(path[2]);
    long hop = Long.parseLong(path[3]);
    String target = "/commit/" + request + "/" + (hop * Service.HOP_BASE + 1) + "/" + path[4];
    byte[] call = get(target);
    Callable<?> reply = () -> {
      String peer = client.remoteAddress().toString().substring(1);
      truth.write(Service.hopLine(request, hop, config.get("host").getAsString(), peer, start).getBytes());
      return client.writeAndFlush(Unpooled.wrappedBuffer(REPLY));
    };
    if (workers != null) {
      workers.submit(() -> callAndWait(call, reply));
    } else {
      callOnAnyLoop(client.eventLoop().parent(), call, reply);
    }
  }

  Object callAndWait(byte[] call, Callable<?> reply) throws Exception {
    Socket socket = idleSockets.poll();
    if (socket == null) socket = new Socket(backend.getAddress(), backend.getPort());
    socket.getOutputStream().write(call);
    socket.getInputStream().read(new byte[4096]);
    idleSockets.add(socket);
    return reply.call();
  }

  void callOnAnyLoop(EventLoopGroup loops, byte[] call, Callable<?> reply) {
    Channel idle = idleChannels.poll();
    if (idle != null) {
      send(idle, call, reply);
      return;
    }
    var connecting = new Bootstrap()
        .group(loops)
        .channel(NioSocketChannel.class)
        .handler(onMessage(this::takeAnswer))
        .connect(backend);
    connecting.addListener(done -> send(connecting.channel(), call, reply));
  }

  static void send(Channel channel, byte[] call, Callable<?> reply) {
    channel.attr(ON_ANSWER).set(reply);
    channel.writeAndFlush(Unpooled.wrappedBuffer(call));
  }

  void takeAnswer(Channel channel, String answer) throws Exception {
    Callable<?> reply = channel.attr(ON_ANSWER).get();
    idleChannels.add(channel);
    reply.call();
  }

  public static void main(String[] arguments) throws IOException {
    var service = new NettyService(new Gson().fromJson(arguments[0], JsonObject.class));
    new ServerBootstrap()
        .group(new NioEventLoopGroup(1), new NioEventLoopGroup(2))
        .channel(NioServerSocketChannel.class)
        .childHandler(onMessage(service::serve))
        .bind(parse(service.config.get("listen").getAsString()));
  }
}
