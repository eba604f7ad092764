// Where a host serves, and whom it calls for that. While its events are missing, this is all that
// tells its callees from requests.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "analysis/graph/host_window.h"
#include "analysis/slice/host.h"
#include "trace/event/window.h"

namespace stitch::slice {

class Outreach {
 public:
  void NoteServer(const Endpoint& server, Window now);
  // Of a call that was made for a request.
  void NoteCalledPort(uint16_t port, Window now) { ports_.Note({.port = port}, now); }
  // Of any connection that the host opened.
  void NoteConnection(const Endpoint& from, uint16_t port, Window now);

  // The habits of the latest servers come first. Its calls over loopback may reach the hosts named
  // in `neighbours`.
  Hiatus Describe(const Host& host, std::string_view name,
                  std::span<const std::string> neighbours) const;
  size_t MemoryBytes() const {
    return (servers_.entries.size() + ports_.entries.size() + sources_.entries.size()) *
           sizeof(Recent::Entry);
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(servers_.entries, ports_.entries, sources_.entries);
  }

 private:
  // A set that forgets what it has not met for longest.
  struct Recent {
    struct Entry {
      Endpoint key;
      Window seen = 0;
    };

    void Note(const Endpoint& key, Window now);
    std::span<const Entry> AtPort(uint16_t port) const;

    std::vector<Entry> entries;  // By port, and then address.
  };

  bool Called(uint16_t port) const;
  // Whether it calls that loopback port for requests, and does not serve it itself.
  bool CalledNextDoor(uint16_t port) const;

  Recent servers_;
  Recent ports_;    // With no address.
  Recent sources_;  // Each the host's own address, with the port that it called.
};

}  // namespace stitch::slice
