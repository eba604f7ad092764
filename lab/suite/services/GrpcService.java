// The Java service behind gRPC: a pool does the work, and Netty's loop writes every reply.

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Scanner;

public class GrpcService {
  static class Text implements MethodDescriptor.Marshaller<String> {
    public InputStream stream(String text) {
      return new ByteArrayInputStream(text.getBytes());
    }

    public String parse(InputStream bytes) {
      return new Scanner(bytes).nextLine();
    }
  }

  static ServerCall.Listener<String> listen(Service service, ServerCall<String, String> call) {
    call.request(1);
    return new ServerCall.Listener<>() {
      public void onMessage(String message) {
        String client = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR).toString();
        try {
          service.answer(message.split(" ")[1], client.substring(1), length -> OutputStream.nullOutputStream());
        } catch (IOException error) {
          throw new UncheckedIOException(error);
        }
        call.sendHeaders(new Metadata());
        call.sendMessage("ok\n");
        call.close(Status.OK, new Metadata());
      }
    };
  }

  public static void main(String[] arguments) throws Exception {
    var service = Service.start(arguments[0]);
    var method = MethodDescriptor.newBuilder(new Text(), new Text())
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName("lab/pay")
        .build();
    var methods = ServerServiceDefinition.builder("lab")
        .addMethod(method, (call, headers) -> listen(service, call))
        .build();
    NettyServerBuilder.forAddress(service.address()).addService(methods).build().start().awaitTermination();
  }
}
