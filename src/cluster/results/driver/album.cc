#include "cluster/results/driver/album.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "analysis/join/roll.h"
#include "analysis/skeleton/caution.h"
#include "base/core/error.h"
#include "base/core/version.h"

namespace stitch::results {
namespace {

constexpr uint8_t kVersion = 2;
constexpr size_t kMostServers = 512;
constexpr size_t kMostWrites = 100;
constexpr size_t kMostWriteBytes = 256 << 10;
constexpr Nanos kRetryDelay = 500 * kMillisecond;
constexpr Nanos kForgetPeriod = 60 * kSecond;

std::string Encode(const Album::Page& page) {
  WireWriter out;
  out.Fixed(kVersion);
  page.looks.Encode(out);
  out.Fixed<uint8_t>(page.open);
  out.Varint(page.clients.size());
  for (const Guise client : page.clients) out.Fixed(client);
  out.Varint(page.untraced.size());
  for (const uint64_t server : page.untraced) out.Fixed(server);
  for (const uint64_t server : page.servers) out.Fixed(server);
  return out.Take();
}

Album::Page Decode(std::string_view bytes) {
  WireReader in(bytes);
  const uint8_t version = ReadVersion(in, 1, kVersion, "a stream's looks");
  Album::Page page{join::Looks::Decode(in)};
  // It told only whether the stream had taken any request from outside.
  page.open = version == 1 ? in.Signed() != 0 : in.Fixed<uint8_t>() != 0;
  if (version == 1) return page;
  page.clients.resize(in.Count());
  for (Guise& client : page.clients) client = in.Fixed<Guise>();
  page.untraced.resize(in.Count());
  for (uint64_t& server : page.untraced) server = in.Fixed<uint64_t>();
  while (!in.done()) page.servers.push_back(in.Fixed<uint64_t>());
  return page;
}

// False if it is there.
bool AddServer(uint64_t key, std::vector<uint64_t>& servers) {
  if (std::ranges::count(servers, key) > 0) return false;
  if (servers.size() == kMostServers) servers.erase(servers.begin());
  servers.push_back(key);
  return true;
}

// False if it is no news.
bool AddClient(Guise client, Album::Page& page) {
  if (page.open || std::ranges::count(page.clients, client) > 0) return false;
  page.clients.push_back(client);
  page.open = page.clients.size() == linking::Caution::kMostClients;
  if (page.open) page.clients.clear();
  return true;
}

}  // namespace

std::string Album::Prefix() const {
  return fmt::format("stitch/looks/{:016x}/", view_.state().cluster());
}

void Album::Poke() {
  if (!std::exchange(started_, true)) {
    for (int group = 0; group < kGroups; ++group) Read(group);
  }
  if (!read()) return;
  if (loop_.Steady() >= next_forget_) Forget();
  if (!unwritten_.empty() && loop_.Steady() >= next_write_) Write();
}

void Album::Stop() {
  if (!std::exchange(started_, false)) return;
  lifetime_.Reset();
  pages_.clear();
  unwritten_.clear();
  groups_read_ = 0;
  next_write_ = 0;
}

void Album::Read(int group) {
  const auto take = [this, group](const std::optional<MetaStore::Outcome>& outcome) {
    if (!outcome) return loop_.After(kRetryDelay, lifetime_.Guard([=, this] { Read(group); }));
    for (const MetaStore::Entry& entry : outcome->entries) {
      try {
        Merge(Decode(entry.value));
      } catch (const Error&) {
        continue;  // The next join that reads the stream replaces it.
      }
    }
    ++groups_read_;
  };
  meta_.Run({.reads = {fmt::format("{}{:x}", Prefix(), group)}}, lifetime_.Guard(take));
}

void Album::Write() {
  MetaStore::Transaction transaction;
  std::vector<StreamId> streams;
  size_t bytes = 0;
  while (!unwritten_.empty() && streams.size() < kMostWrites && bytes < kMostWriteBytes) {
    const StreamId stream = streams.emplace_back(unwritten_.extract(unwritten_.begin()).value());
    auto& write = transaction.writes.emplace_back(fmt::format("{}{:016x}", Prefix(), stream));
    if (pages_.contains(stream)) bytes += write.value.emplace(Encode(pages_.at(stream))).size();
  }
  next_write_ = INT64_MAX;
  meta_.Run(std::move(transaction), lifetime_.Guard([this, streams](const auto& outcome) {
    if (!outcome) unwritten_.insert(streams.begin(), streams.end());
    next_write_ = outcome ? 0 : loop_.Steady() + kRetryDelay;
  }));
}

void Album::Forget() {
  next_forget_ = loop_.Steady() + kForgetPeriod;
  absl::flat_hash_set<StreamId> on_roster;
  for (const pb::Tenure& tenure : view_.state().roster()) on_roster.insert(tenure.stream());
  const Window oldest = join::HourOf(view_.seal().sealed_before() - join::kRememberedWindows);
  std::erase_if(pages_, [&](const auto& one) {
    const Page& page = one.second;
    if ((page.MayCall() && page.looks.heard >= oldest) || on_roster.contains(one.first))
      return false;
    unwritten_.insert(one.first);
    return true;
  });
}

bool Album::Merge(Page told) {
  const auto [place, added] = pages_.try_emplace(told.looks.stream, Page{{told.looks.stream}});
  auto& [looks, open, clients, untraced, servers] = place->second;
  open |= told.open;
  for (const Guise client : told.clients) AddClient(client, place->second);
  for (const uint64_t server : told.untraced) AddServer(server, untraced);
  for (const uint64_t server : told.servers) AddServer(server, servers);
  Portrait& known = looks.portrait;
  auto& [names, guises, networks] = told.looks.portrait;
  // Each join may have seen others, so they add up. Those that all have dropped go with the hour.
  const bool new_hour = join::HourOf(told.looks.heard) > join::HourOf(looks.heard);
  const bool calls = HasCalled(told.looks.portrait);
  if (!new_hour || !calls) std::ranges::copy(known.guises, std::back_inserter(guises));
  if (calls || HasCalled(known)) std::erase(guises, kOnlyServes);
  std::ranges::sort(guises);
  guises.erase(std::ranges::unique(guises).begin(), guises.end());
  if (!new_hour || networks.empty())
    std::ranges::copy(known.networks, std::back_inserter(networks));
  std::ranges::sort(networks);
  networks.erase(std::ranges::unique(networks).begin(), networks.end());
  if (names.empty() || told.looks.heard < looks.heard) names = known.names;

  const bool changed =
      added || new_hour || told.looks.portrait != known || told.looks.gone > looks.gone;
  known = std::move(told.looks.portrait);
  looks.heard = std::max(looks.heard, told.looks.heard);
  looks.gone |= told.looks.gone;
  return changed;
}

void Album::Add(std::string_view looks) {
  for (WireReader in(looks); !in.done();) {
    Page told{join::Looks::Decode(in)};
    const StreamId stream = told.looks.stream;
    if (Merge(std::move(told))) unwritten_.insert(stream);
  }
}

void Album::NoteClient(StreamId stream, Guise client) {
  Page& page = pages_.try_emplace(stream, Page{{stream}}).first->second;
  if (AddClient(client, page)) unwritten_.insert(stream);
}

void Album::NoteUntraced(StreamId stream, uint64_t key) {
  Page& page = pages_.try_emplace(stream, Page{{stream}}).first->second;
  // A host that calls ever new servers is not written at each step.
  const bool full = page.untraced.size() == kMostServers;
  if (AddServer(key, page.untraced) && !full) unwritten_.insert(stream);
}

void Album::NoteServer(StreamId stream, uint64_t key) {
  const auto page = pages_.find(stream);
  if (page != pages_.end() && AddServer(key, page->second.servers)) unwritten_.insert(stream);
}

const Album::Page* Album::Find(StreamId stream) const {
  const auto found = pages_.find(stream);
  return found == pages_.end() ? nullptr : &found->second;
}

std::string Album::Callers() const {
  WireWriter out;
  for (const auto& [stream, page] : pages_) {
    if (page.MayCall()) page.looks.Encode(out);
  }
  return out.Take();
}

}  // namespace stitch::results
