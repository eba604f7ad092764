#include "trace/collector/catalog.h"

#include <algorithm>
#include <cstring>

#include "trace/collector/file_systems.h"
#include "trace/event/endpoint.h"

namespace stitch {
namespace {

constexpr uint32_t kDefinitionEpochs = 3;
constexpr uint32_t kNoteEpochs = 3600;
constexpr uint32_t kUnlabelledEpochs = 30;  // For which a lock's callers await their description.
constexpr size_t kMaxNotes = 1 << 15;

template <size_t size>
std::string Text(const char (&bytes)[size]) {
  return {bytes, strnlen(bytes, size)};
}

template <typename Map>
void DropOlder(Map& map, uint32_t now, uint32_t epochs) {
  absl::erase_if(map, [&](const auto& item) { return now - item.second.epoch > epochs; });
}

template <typename Map>
void DropNotes(Map& map, uint32_t now) {
  DropOlder(map, now, map.size() > kMaxNotes ? kDefinitionEpochs : kNoteEpochs);
}

bool NamesThread(Type type) {
  return type == Type::kSwitchOut || type == Type::kSwitchIn || type == Type::kWake ||
         type == Type::kFork || type == Type::kCpuWait;
}

}  // namespace

template <typename Info>
void Catalog::Store(Entry<Info>& entry, Info info) {
  entry.epoch = epoch_;
  if (entry.info == info) return;
  if (entry.era != 0) changed_.push_back(info.id);
  told_[info.id % told_.size()] = 0;
  entry.info = std::move(info);
  entry.era = 0;
}

template <typename Info>
void Catalog::Tell(Entry<Info>& entry, std::vector<Info>& definitions) {
  if (std::exchange(entry.era, era_) != era_) definitions.push_back(gate_.Pass(entry.info));
  const size_t slot = entry.info.id % told_.size();
  if (!entry.on_ruled_port && slot != 0) told_[slot] = entry.info.id;
}

void Catalog::Define(const cgroups_record& record) {
  const std::vector<std::string> paths = CgroupPaths({record.names, record.bytes});
  cgroups_[record.id] = {{paths, unit_names_.UnitOf(paths)}, epoch_};
}

Id Catalog::FounderOf(const thread_record& record) {
  Note<Id>& own = founders_[record.process];
  Note<Id>& of_file = founders_by_file_[record.program_file];
  if (own.value == 0)
    own.value = record.only_forked != 0 && of_file.value != 0 ? of_file.value : record.process;
  own.epoch = epoch_;
  of_file = own;
  return own.value;
}

CodeWords::Asker Catalog::AskerOf(Id thread) const {
  const ThreadInfo* const info = FindThread(thread);
  const auto founder = info != nullptr ? founders_.find(info->process) : founders_.end();
  if (founder == founders_.end()) return {};
  return {founder->second.value, info->pid};
}

void Catalog::Define(const thread_record& record) {
  ++fresh_;
  ThreadInfo info{record.id,  record.process,     record.tid,
                  record.pid, record.traced != 0, thread_names_.NameOf(record, FounderOf(record))};
  if (info.traced) {
    auto& [facts, epoch] = processes_[record.process];
    epoch = epoch_;
    // A deploy may move the file aside, and a server fork workers after that.
    Note<std::string>& program = programs_[record.program_file];
    // A process that runs another file has another id.
    if (record.program[0] != 0 && facts.command.empty()) {
      const bool inherits = record.only_forked != 0 && !program.value.empty();
      facts.program = inherits ? program.value : std::string(Text(record.program));
      facts.command = IsLocalFileSystem(record.program_system)
                          ? InvokedName(record.pid, Text(record.command), facts.program)
                          : facts.program;
    }
    if (record.program[0] != 0) program = {facts.program, epoch_};
    if (facts.program.empty()) facts.program = info.name;
    const Cgroups& cgroups = cgroups_[record.cgroups].value;
    facts.cgroups = cgroups.paths;
    facts.unit = cgroups.unit;
    info.unit = cgroups.unit.name;
    if (record.own_pid != record.pid) info.inner_pid = record.own_pid;
    info.tier = tiers_.TierOf(facts);
    tids_[{record.process, record.own_tid}] = {record.tid, epoch_};
  }
  Store(threads_[record.id], std::move(info));
}

void Catalog::Define(const object_record& record) {
  ++fresh_;
  ObjectInfo info{record.id,
                  static_cast<ObjectKind>(record.kind),
                  record.accepted != 0,
                  record.paired != 0,
                  record.key,
                  record.process};
  if (info.kind == ObjectKind::kUnix && info.key != 0) info.key = Mix(salt_, info.key);
  std::ranges::copy(record.local, info.local.address.begin());
  std::ranges::copy(record.remote, info.remote.address.begin());
  info.local.port = record.local_port;
  info.remote.port = record.remote_port;
  if (info.kind == ObjectKind::kTcp && info.key != 0) info.key = firewalls_.KeyOf(info);
  if (const auto label = labels_.find(record.id); label != labels_.end()) {
    label->second.epoch = epoch_;
    info.label = label->second.value;
  } else {
    info.label = object_names_.LabelOf(info.kind, Text(record.name));
    if (!info.label.empty() && info.kind == ObjectKind::kFile)
      labels_[record.id] = {info.label, epoch_};
  }
  if (info.kind == ObjectKind::kUnix && !info.label.empty())
    (info.accepted ? info.local : info.remote) = object_names_.EndpointOf(Text(record.name));
  Entry<ObjectInfo>& entry = objects_[record.id];
  if (info.kind == ObjectKind::kOther) {
    if (record.remote_port == 0)
      info.remote = record.addressed != 0 ? Endpoint{} : entry.info.remote;
    if (info.remote.port != 0) info.label = EndpointText(info.remote);
  }
  // Two CPUs can define a socket at once, and the one from before its handshake come second.
  // One whose connect has failed forgets whom it called.
  if (info.key == 0 &&
      (entry.info.key != 0 ||
       (info.kind == ObjectKind::kTcp && info.remote.port == 0 && entry.info.remote.port != 0)))
    info = entry.info;
  entry.on_ruled_port = info.accepted && tiers_.UsesPort(info.local.port);
  Store(entry, std::move(info));
}

void Catalog::Define(ThreadInfo info) {
  ++fresh_;
  Entry<ThreadInfo>& entry = threads_[info.id];
  Store(entry, std::move(info));
}

void Catalog::Define(ObjectInfo info) {
  ++fresh_;
  Entry<ObjectInfo>& entry = objects_[info.id];
  Store(entry, std::move(info));
}

const ThreadInfo* Catalog::FindThread(Id id) const {
  const auto found = threads_.find(id);
  return found == threads_.end() ? nullptr : &found->second.info;
}

const ObjectInfo* Catalog::FindObject(Id id) const {
  const auto found = objects_.find(id);
  return found == objects_.end() ? nullptr : &found->second.info;
}

void Catalog::Hold(Id object, int change) {
  const auto found = objects_.find(object);
  if (found == objects_.end()) return;
  found->second.holds += change;
  found->second.epoch = epoch_;
}

void Catalog::Label(Id object, std::string label) {
  label.resize(std::min(label.size(), kMaxNameBytes));
  if (const auto found = objects_.find(object); found != objects_.end()) {
    ObjectInfo info = found->second.info;
    info.label = label;
    Store(found->second, std::move(info));
  }
  labels_[object] = {std::move(label), epoch_};
}

bool Catalog::NoteWait(Id futex, uint32_t caller) {
  auto& [name, epoch] = lock_names_[futex];
  epoch = epoch_;
  const bool undescribed = name.NoteWait(caller, epoch_);
  if (labels_.contains(futex) || !name.text().empty()) Label(futex, name.text());
  return undescribed;
}

void Catalog::DescribeCaller(Id futex, uint32_t caller, std::string text) {
  const auto found = lock_names_.find(futex);
  if (found == lock_names_.end()) return;
  LockNamer& name = found->second.value;
  name.Describe(caller, std::move(text));
  Label(futex, name.text());
}

void Catalog::NoteServing(Id thread, uint16_t port) {
  const auto server = threads_.find(thread);
  if (server == threads_.end()) return;
  const Id process = server->second.info.process;
  ProcessFacts& facts = processes_[process].value;
  if (std::ranges::count(facts.ports, port) != 0) return;
  facts.ports.push_back(port);
  for (auto& [id, entry] : threads_) {
    if (entry.info.process != process) continue;
    ThreadInfo info = entry.info;
    info.tier = tiers_.TierOf(facts);
    Store(entry, std::move(info));
  }
}

void Catalog::IntroduceThread(Id id, Batch& batch) {
  if (const auto found = threads_.find(id); found != threads_.end())
    Tell(found->second, batch.threads);
}

void Catalog::IntroduceObject(Id id, Batch& batch) {
  if (const auto found = objects_.find(id); found != objects_.end())
    Tell(found->second, batch.objects);
}

void Catalog::Introduce(Event& event, Batch& batch) {
  if (event.type == Type::kNote || event.type == Type::kQueue)
    IntroduceObject(event.position, batch);
  if (NamesThread(event.type)) {
    if (event.object != 0) IntroduceThread(event.object, batch);
    if ((event.type == Type::kSwitchIn || event.type == Type::kCpuWait) && event.position != 0)
      IntroduceThread(event.position, batch);
  } else if (event.object != 0) {
    if (const auto found = objects_.find(event.object); found != objects_.end()) {
      if (found->second.on_ruled_port) NoteServing(event.thread, found->second.info.local.port);
      Tell(found->second, batch.objects);
    }
  }
  const auto thread = threads_.find(event.thread);
  if (thread != threads_.end()) Tell(thread->second, batch.threads);
  if (event.op == Op::kFutexWait && event.position != 0) {
    const auto owner = thread == threads_.end()
                           ? tids_.end()
                           : tids_.find({thread->second.info.process, event.position});
    event.position = owner == tids_.end() ? 0 : owner->second.value;
  }
}

void Catalog::AddChanges(size_t most, Batch& batch) {
  for (size_t count = 0; count < most && !changed_.empty(); ++count, changed_.pop_back()) {
    const Id id = changed_.back();
    IntroduceThread(id, batch);
    IntroduceObject(id, batch);
  }
}

void Catalog::ForgetWhatWasSent() {
  ++era_;
  told_.fill(0);
}

void Catalog::TellAgain() {
  // The oldest are those that were open already. More would crowd others out of the reader.
  constexpr size_t kMost = 4000;
  ForgetWhatWasSent();
  std::vector<Id> told;
  for (const auto& [id, entry] : objects_) {
    const bool connects =
        entry.info.kind == ObjectKind::kTcp || entry.info.kind == ObjectKind::kUnix;
    if (entry.era != 0 && connects) told.push_back(id);
  }
  std::ranges::sort(told);
  told.resize(std::min(told.size(), kMost));
  changed_.insert(changed_.begin(), told.begin(), told.end());
}

void Catalog::NextEpoch() {
  ++epoch_;
  fresh_ = 0;
  DropOlder(threads_, epoch_, kDefinitionEpochs);
  absl::erase_if(objects_, [&](const auto& item) {
    return item.second.holds <= 0 && epoch_ - item.second.epoch > kDefinitionEpochs;
  });
  DropNotes(processes_, epoch_);
  DropNotes(programs_, epoch_);
  DropNotes(founders_, epoch_);
  DropNotes(founders_by_file_, epoch_);
  DropNotes(labels_, epoch_);
  absl::erase_if(lock_names_, [&](const auto& item) {
    return !labels_.contains(item.first) && epoch_ - item.second.epoch > kUnlabelledEpochs;
  });
  DropOlder(cgroups_, epoch_, kDefinitionEpochs);
  DropNotes(tids_, epoch_);
}

}  // namespace stitch
