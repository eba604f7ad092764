# The same job for Sidekiq.
require "json"
require "sidekiq"
require "socket"

Sidekiq.configure_server { |config| config.redis = { url: "redis://#{ENV["QUEUES_BROKER"]}" } }

class Settle
  include Sidekiq::Worker

  def now = Process.clock_gettime(Process::CLOCK_MONOTONIC, :nanosecond)

  def perform(order)
    line = { event: "ran", order: order["number"], began: now, died: false }
    TCPSocket.open(*ENV["QUEUES_BANK"].split(":")) do |bank|
      bank.write("POST /charges?seconds=#{order["seconds"]} HTTP/1.1\r\nContent-Length: 0\r\n\r\n")
      line[:port] = bank.local_address.ip_port
      bank.read
    end
    File.write("#{ENV["QUEUES_FOLDER"]}/jobs.truth.jsonl", "#{line.merge(ns: now).to_json}\n", mode: "a")
  end
end
