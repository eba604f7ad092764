"""The servers of graphs/ways_of_replying. Each listens at a port, and with TLS at the next.

A request's path is /OUTCOME/PADDING. Unless it refuses the request, a server reads it, works, calls
the store and replies with so many bytes of padding in its head. It logs `ID STATUS` for each.
"""

WORK_MS, PAUSE_MS, STALL_MS = 40, 30, 2500
BODY_BYTES = 6002
NUMBERS = f"work = {WORK_MS}", f"pause = {PAUSE_MS}", f"stall = {STALL_MS}"

NODE = (
    f"const {', '.join(NUMBERS)};"
    + """
const http = require("http"), http2 = require("http2"), read = require("fs").readFileSync;
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
async function serve(request, reply) {
  const [, outcome, padding] = request.url.split("/");
  const status = {refuses: 413, fails: 503, fails_in_parts: 503}[outcome] || 201;
  console.log(request.headers["x-request-id"], status);
  if (outcome == "refuses") return reply.writeHead(status, {"content-length": 0}).end();
  await new Promise((wake) => request.resume().on("end", wake));
  await sleep(work);
  const store = "http://127.0.0.1:9000/";
  await new Promise((wake) => http.get(store, (answer) => answer.resume().on("end", wake)));
  const hangUp = () => request.stream ? request.stream.close(2) : request.socket.end();
  if (outcome == "hangs_up") return hangUp();
  if (outcome == "is_late") await sleep(10 * work);
  reply.writeHead(status, {"content-length": 6002, "x-padding": "p".repeat(padding)});
  if (outcome == "answers" || outcome == "fails") return reply.end("x".repeat(6002));
  reply.write("x".repeat(6000));
  await sleep(outcome == "stalls" ? stall : pause);
  outcome == "breaks_off" ? hangUp() : reply.end("xx");
}
const port = +process.argv[2], keys = {key: read("key.pem"), cert: read("cert.pem")};
const second = process.argv[3] == "2";
(second ? http2.createServer(serve) : http.createServer(serve)).listen(port);
(second ? http2.createSecureServer(keys, serve) : require("https").createServer(keys, serve))
  .listen(port + 1);
"""
)

GO = (
    """package main
import ("fmt"; "io"; "net/http"; "os"; "strconv"; "strings"; "time"
  "golang.org/x/net/http2"; "golang.org/x/net/http2/h2c")
"""
    + f"const ({'; '.join(NUMBERS)})"
    + """
func sleep(ms time.Duration) { time.Sleep(ms * time.Millisecond) }
func serve(w http.ResponseWriter, r *http.Request) {
  words := strings.Split(r.URL.Path, "/")
  outcome, status := words[1], 201
  if strings.HasPrefix(outcome, "fails") { status = 503 }
  if outcome == "refuses" { status = 413 }
  fmt.Println(r.Header.Get("X-Request-Id"), status)
  if outcome == "refuses" {
    w.Header().Set("Connection", "close")  // Or Go reads the body first.
    if r.ProtoMajor == 2 { w.Header().Del("Connection") }
    w.WriteHeader(status)
    return
  }
  io.Copy(io.Discard, r.Body)
  sleep(work)
  answer, _ := http.Get("http://127.0.0.1:9000/")
  io.Copy(io.Discard, answer.Body)
  if outcome == "hangs_up" { panic(http.ErrAbortHandler) }
  if outcome == "is_late" { sleep(10 * work) }
  padding, _ := strconv.Atoi(words[2])
  w.Header().Set("X-Padding", strings.Repeat("p", padding))
  w.Header().Set("Content-Length", "6002")
  w.WriteHeader(status)
  w.Write(make([]byte, 6000))
  if outcome != "answers" && outcome != "fails" {
    w.(http.Flusher).Flush()
    if outcome == "stalls" { sleep(stall) } else { sleep(pause) }
  }
  if outcome == "breaks_off" { panic(http.ErrAbortHandler) }
  w.Write(make([]byte, 2))
}
func main() {
  port, _ := strconv.Atoi(os.Args[1])
  handler := http.HandlerFunc(serve)
  go http.ListenAndServeTLS(fmt.Sprint(":", port + 1), "cert.pem", "key.pem", handler)
  http.ListenAndServe(fmt.Sprint(":", port), h2c.NewHandler(handler, &http2.Server{}))
}
"""
)

UVICORN = (
    "\n".join(NUMBERS)
    + """
import asyncio, sys, uvicorn
async def serve(scope, receive, send):
    _, outcome, padding = scope["path"].split("/")
    status = {"refuses": 413, "fails": 503, "fails_in_parts": 503}.get(outcome, 201)
    print(dict(scope["headers"])[b"x-request-id"].decode(), status, flush=True)
    def head(*fields):
        return send({"type": "http.response.start", "status": status, "headers": [*fields]})
    def body(size, more):
        return send({"type": "http.response.body", "body": b"x" * size, "more_body": more})
    if outcome == "refuses":
        await head((b"content-length", b"0"))
        return await body(0, False)
    while (await receive()).get("more_body"):
        pass
    await asyncio.sleep(work / 1000)
    reader, writer = await asyncio.open_connection("127.0.0.1", 9000)
    writer.write(b"GET / HTTP/1.0\\r\\n\\r\\n")
    await reader.read()
    writer.close()
    if outcome == "hangs_up":
        return send.__self__.transport.close()
    if outcome == "is_late":
        await asyncio.sleep(work / 100)
    await head((b"content-length", b"6002"), (b"x-padding", b"p" * int(padding)))
    if outcome in ("answers", "fails"):
        return await body(6002, False)
    await body(6000, True)
    await asyncio.sleep((stall if outcome == "stalls" else pause) / 1000)
    if outcome == "breaks_off":
        raise RuntimeError
    await body(2, False)
async def main(port):
    keys = {"ssl_keyfile": "key.pem", "ssl_certfile": "cert.pem"}
    await asyncio.gather(*(
        uvicorn.Server(uvicorn.Config(serve, port=port + tls, lifespan="off", log_level="critical",
                                      **(keys if tls else {}))).serve() for tls in (0, 1)))
uvicorn.Server.install_signal_handlers = lambda server: None  # They would stop only one.
asyncio.run(main(int(sys.argv[1])))
"""
)

# Each takes its own ports, and that of the server behind it.
NGINX = """server { %s ssl_certificate cert.pem; ssl_certificate_key key.pem;
  ssl_protocols TLSv1.2 TLSv1.3; large_client_header_buffers 4 16k; client_max_body_size 0;
  location / { proxy_pass http://127.0.0.1:%d; proxy_http_version 1.1;
    proxy_buffering off; proxy_request_buffering off; } }"""
HAPROXY = """global
  nbthread 2
  tune.bufsize 32768
listen front
  mode http
  bind :%d
  bind :%d ssl crt both.pem alpn h2,http/1.1
  timeout client 20s
  timeout server 20s
  timeout connect 5s
  server go 127.0.0.1:%d
"""
