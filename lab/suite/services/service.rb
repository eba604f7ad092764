# A middle tier under Puma, which makes one call.
# `trouble`: a report thread holds a mutex (lock), or computes under the interpreter's lock (gil).

require "fcntl"
require "json"
require "puma"
require "puma/server"
require "socket"

CONFIG = JSON.parse(ARGV[0])
RATES = Mutex.new
TRUTH = File.open(CONFIG["truth"], "a").tap { |file| file.sync = true }

# A table of descriptors that has to grow under threads stalls them, which would be a second incident.
TRUTH.fcntl(Fcntl::F_DUPFD, 1000)

def now = Process.clock_gettime(Process::CLOCK_MONOTONIC, :nanosecond)

def answer(environment)
  start = now
  request, hop, account = environment["PATH_INFO"].split("/")[2, 3].map(&:to_i)
  RATES.synchronize {}
  back = Thread.current[:back] ||= TCPSocket.new(*CONFIG["stages"][0][0]["address"].split(":"))
  back.write("GET /commit/#{request}/#{hop * 16 + 1}/#{account} HTTP/1.1\r\nHost: lab\r\n\r\n")
  back.gets("ok\n")
  client = environment["puma.socket"].remote_address.inspect_sockaddr
  parent = hop < 16 ? nil : hop / 16
  line = {type: "hop", request:, hop:, parent:, host: CONFIG["host"], client:}
  TRUTH.write(JSON.generate({**line, start_mono_ns: start, end_mono_ns: now}) + "\n")
  [200, {"Content-Length" => "3"}, ["ok\n"]]
end

Thread.new do
  Thread.current.name = "report"
  seconds = CONFIG["trouble_ms"] / 1000.0
  loop do
    sleep 0.25
    next unless File.exist?(CONFIG["trouble_file"])
    if CONFIG["trouble"] == "lock"
      RATES.synchronize { sleep seconds }
    elsif CONFIG["trouble"] == "gil"
      finish = now + seconds * 1e9
      nil while now < finish
    end
  end
end

server = Puma::Server.new(method(:answer), Puma::Events.stdio, max_threads: CONFIG["workers"])
host, port = CONFIG["listen"].split(":")
server.add_tcp_listener(host, port.to_i)
server.run.join
