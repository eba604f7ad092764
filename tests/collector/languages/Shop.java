import java.lang.reflect.Proxy;
import java.security.MessageDigest;
import java.util.concurrent.*;
import java.util.concurrent.locks.ReentrantLock;

// Each thread is named for the function that it stays in. After a line of input, others get stuck.
public class Shop {
  interface Job {
    void run() throws Exception;
  }

  static final byte[] DOCUMENT = new byte[1 << 20];
  static volatile long total;

  static long discount(long price) {
    for (int i = 0; i < DOCUMENT.length; i++) price = price * 31 % 1000003 + DOCUMENT[i];
    return price;
  }

  static void priceBasket() {
    for (int item = 0; item < 3; item++) total = discount(total);
  }

  static void sign() throws Exception {
    MessageDigest.getInstance("SHA-256").digest(DOCUMENT);
  }

  static void backOff() throws Exception {
    Thread.sleep(100);
  }

  static void tidy() {
    System.gc();
  }

  static Thread start(String name, Job job) {
    var thread = new Thread(() -> {
      try {
        for (;; Thread.yield()) job.run(); // A collector finds a thread by its system calls.
      } catch (Exception error) {
        error.printStackTrace();
      }
    }, name);
    thread.start();
    return thread;
  }

  static void block(String name, Job job) throws Exception {
    for (var thread = start(name, job); thread.getState() == Thread.State.RUNNABLE; ) backOff();
  }

  public static void main(String[] arguments) throws Exception {
    start("discount", Shop::priceBasket);
    start("backOff", Shop::backOff);
    start("sign", (Job) Proxy.newProxyInstance(Shop.class.getClassLoader(),
        new Class<?>[] {Job.class}, (proxy, method, none) -> { sign(); return null; }));
    System.in.read();

    var lock = new ReentrantLock();
    var never = new CountDownLatch(1);
    // Other words would be masked in the name of a thread that starts after input.
    for (int turn = 1; turn <= 2; turn++) {
      block("monitor " + turn, () -> { synchronized (DOCUMENT) { never.await(); } });
      block("lock " + turn, () -> { lock.lock(); never.await(); });
    }
    block("pool", new Semaphore(0)::acquire);
    block("task", new CompletableFuture<>()::get);
    var kept = new java.util.LinkedList<Integer>();
    while (kept.size() < 200000) kept.add(kept.size());
    start("tidy", () -> { tidy(); total = kept.size(); });
  }
}
