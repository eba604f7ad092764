#include "cluster/results/driver/topology_file.h"

#include <algorithm>

#include "base/core/hash.h"
#include "base/core/wire.h"
#include "cluster/results/calls.h"

namespace stitch::results {
namespace {

const char* const kName = "topology";
const char* const kNewName = "topology.new";
constexpr uint8_t kVersion = 1;
constexpr size_t kMostBytes = 64 << 20;
constexpr Nanos kSavePeriod = 10 * kSecond;
constexpr Nanos kAgePeriod = 3600 * kSecond;

}  // namespace

void TopologyFile::Load() {
  try {
    const std::vector<Disk::Entry> files = disk_.List();
    const auto file = std::ranges::find(files, kName, &Disk::Entry::name);
    if (file == files.end()) return;
    const Bytes bytes = disk_.Read(kName, 0, std::min<size_t>(file->size, kMostBytes));
    WireReader in(bytes.view());
    if (in.Fixed<uint8_t>() != kVersion) return;
    if (const auto checksum = in.Fixed<uint64_t>(); checksum != HashBytes(in.rest())) return;
    std::vector<Topology::Fact> facts;
    while (!in.done()) facts.push_back(in.Fixed<Topology::Fact>());
    Add(facts);
  } catch (const Error&) {
    return;
  }
}

void TopologyFile::Add(std::span<const Topology::Fact> facts) {
  if (std::ranges::all_of(facts, [&](auto fact) { return topology_->IsRecent(fact); })) return;
  const auto next = std::make_shared<Topology>(*topology_);
  next->Add(facts);
  topology_ = next;
  changed_ = true;
}

void TopologyFile::Tick() {
  const Nanos now = loop_.Steady();
  if (now - aged_at_ >= kAgePeriod) {
    aged_at_ = now;
    const auto next = std::make_shared<Topology>(*topology_);
    next->Age();
    topology_ = next;
  }
  if (now < next_save_ || !std::exchange(changed_, false)) return;
  next_save_ = INT64_MAX;
  const auto save = [&disk = disk_, topology = topology_] {
    WireWriter facts;
    for (const Topology::Fact fact : topology->All()) facts.Fixed(fact);
    WireWriter head;
    head.Fixed(kVersion);
    head.Fixed(HashBytes(facts.view()));
    disk.Append(kNewName, {});
    disk.Remove(kNewName);
    disk.Append(kNewName, {Bytes(head.Take()), Bytes(facts.Take())});
    disk.Sync(kNewName);
    disk.Rename(kNewName, kName);
  };
  Attempt(loop_, Loop::Pool::kDisk, save, [this](const std::string& error) {
    changed_ |= !error.empty();
    next_save_ = loop_.Steady() + kSavePeriod;
  });
}

}  // namespace stitch::results
