#include "trace/collector/languages/java/lock_plan.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace stitch {
namespace {

// The names of the options that are switched on.
absl::flat_hash_set<std::string> FlagsOf(const JavaVm& vm) {
  constexpr uint64_t kMost = 4096;
  const ProcessMemory::Glance glance;
  absl::flat_hash_set<std::string> set;
  const uint64_t first = vm.Static("JVMFlag.flags"), size = vm.SizeOf("JVMFlag");
  for (uint64_t index = std::min(vm.Static("JVMFlag.numFlags"), kMost); index-- > 0;) {
    const uint64_t flag = first + index * size;
    if (vm.memory().Read<uint8_t>(vm.Get(flag, "JVMFlag._addr")) == 1)
      set.insert(vm.memory().Text(vm.Get(flag, "JVMFlag._name")));
  }
  return set;
}

// One that the JVM loads at its start. Those are the oldest of the boot loader's, and so the last.
uint64_t BootClass(const JavaVm& vm, std::string_view name) {
  constexpr size_t kMost = 1 << 16;
  const uint64_t thread =
      vm.Static("vmClasses._klasses[static_cast<int>(vmClassID::Thread_klass_knum)]");
  std::vector<uint64_t> all;
  for (uint64_t type =
           vm.Get(vm.Get(thread, "Klass._class_loader_data"), "ClassLoaderData._klasses");
       type != 0 && all.size() < kMost; type = vm.Get(type, "Klass._next_link"))
    all.push_back(type);
  const auto found = std::find_if(all.rbegin(), all.rend(),
                                  [&](uint64_t type) { return vm.ClassName(type) == name; });
  if (found == all.rend()) throw Error("it has no class {}", name);
  return *found;
}

uint16_t FieldOffset(const JavaVm& vm, uint64_t type, std::string_view name) {
  constexpr uint64_t kItems = 4;  // In an array, after its length.
  const uint64_t pool = vm.Get(type, "InstanceKlass._constants");
  const uint64_t array = vm.Get(type, "InstanceKlass._fieldinfo_stream InstanceKlass._fields");
  if (vm.Has("InstanceKlass._fields")) {
    struct Field {
      uint16_t access, name, signature, value, tagged_offset, high_offset;
    };
    for (const Field& field : vm.memory().Array<Field>(
             array + kItems, vm.Get<uint8_t>(type, "InstanceKlass._java_fields_count"))) {
      if (vm.SymbolInPool(pool, field.name) == name) return field.tagged_offset >> 2;
    }
  } else {
    const std::string bytes = vm.memory().Bytes(array + kItems, vm.memory().Read<uint16_t>(array));
    std::string_view stream = bytes;
    const auto take = [&](int skipped) {
      while (skipped-- > 0) vm.TakeNumber(stream);
      return vm.TakeNumber(stream);
    };
    // After two counts, each field has its name, type, offset, access and flags. Three of the flags
    // add a number each.
    constexpr uint32_t kAddNumbers = 0b10101;
    for (int extras = 2; !stream.empty(); extras = std::popcount(take(1) & kAddNumbers)) {
      const uint32_t index = take(extras), offset = take(1);
      if (vm.SymbolInPool(pool, index) == name) return offset;
    }
  }
  throw Error("it has no field {}", name);
}

// A JavaThread is the value of a pthread key, which the C library keeps near the thread pointer.
uint16_t OwnThreadOffset(const JavaVm& vm, uint64_t os_thread) {
  constexpr size_t kWords = 256, kAsked = 8;
  std::vector<uint64_t> threads = ThreadsOf(vm);
  threads.resize(std::min(threads.size(), kAsked));
  std::array<size_t, kWords> votes{};
  for (const uint64_t thread : threads) {
    const uint64_t pointer = vm.Get(vm.memory().Word(thread + os_thread), "OSThread._pthread_id");
    const std::vector<uint64_t> words = vm.memory().Array<uint64_t>(pointer, kWords);
    for (size_t at = 0; at < words.size(); ++at) votes[at] += words[at] == thread;
  }
  const auto best = std::ranges::max_element(votes);
  if (2 * *best <= threads.size()) throw Error("its C library is not known");
  return (best - votes.begin()) * sizeof(uint64_t);
}

void PlanPointers(const JavaVm& vm, java_plan& plan) {
  const auto flags = FlagsOf(vm);
  plan.narrow = flags.contains("UseCompressedOops");
  plan.heap_base = vm.Static("CompressedOops._base CompressedOops._narrow_oop._base");
  plan.heap_shift = vm.Static<uint8_t>("CompressedOops._shift CompressedOops._narrow_oop._shift");
  plan.class_form = flags.contains("UseCompactObjectHeaders")      ? JAVA_CLASS_IN_MARK
                    : flags.contains("UseCompressedClassPointers") ? JAVA_CLASS_NARROW
                                                                   : JAVA_CLASS_WIDE;
  plan.class_base =
      vm.Static("CompressedKlassPointers._base CompressedKlassPointers._narrow_klass._base");
  plan.class_shift = vm.Static<uint8_t>(
      "CompressedKlassPointers._shift CompressedKlassPointers._narrow_klass._shift");
  if (!flags.contains("UseZGC")) return;
  const auto global = [&](char collector, std::string_view name) {
    return vm.Get(vm.Static(fmt::format("{}GlobalsForVMStructs._instance_p", collector)),
                  fmt::format("{0}GlobalsForVMStructs._{0}{1}", collector, name));
  };
  // While there were two, the older one was renamed.
  const bool has_both = vm.Has("XGlobalsForVMStructs._instance_p");
  if (has_both ? flags.contains("ZGenerational") : vm.release() > 21) {
    plan.bad_colours = global('Z', "PointerLoadBadMask");
    plan.colour_bits = global('Z', "PointerLoadShift");
  } else {
    plan.bad_colours = global(has_both ? 'X' : 'Z', "AddressBadMask");
  }
}

void PlanParks(const JavaVm& vm, java_plan& plan) {
  try {
    const uint64_t type = BootClass(vm, "java/lang/VirtualThread");
    plan.virtual_state = FieldOffset(vm, type, "state");
    plan.virtual_timeout = FieldOffset(vm, type, "timeout");
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): before JDK 24 it has no timeout.
  }
}

}  // namespace

std::vector<uint64_t> ThreadsOf(const JavaVm& vm) {
  const uint64_t list = vm.Static("ThreadsSMRSupport._java_thread_list");
  return vm.memory().Array<uint64_t>(vm.Get(list, "ThreadsList._threads"),
                                     vm.Get<uint16_t>(list, "ThreadsList._length"));
}

java_plan PlanLocks(const JavaVm& vm) {
  const auto offset = [&](std::string_view field) -> uint16_t { return vm.Offset(field); };
  const auto if_any = [&](std::string_view field) -> uint16_t {
    return vm.Has(field) ? offset(field) : 0;
  };
  const uint16_t os_thread = offset("JavaThread._osthread Thread._osthread");
  const uint64_t thread = BootClass(vm, "java/lang/Thread");
  const uint64_t lock = BootClass(vm, "java/util/concurrent/locks/AbstractOwnableSynchronizer");
  java_plan plan = {.threads = vm.Offset("ThreadsSMRSupport._java_thread_list"),
                    .own_thread = OwnThreadOffset(vm, os_thread),
                    .list_length = offset("ThreadsList._length"),
                    .list_items = offset("ThreadsList._threads"),
                    .carrier = offset("JavaThread._threadObj"),
                    .object = offset("JavaThread._vthread JavaThread._threadObj"),
                    .awaited_monitor = offset("JavaThread._current_pending_monitor"),
                    .awaited_notice = offset("JavaThread._current_waiting_monitor"),
                    .os_thread = os_thread,
                    .stack_base = offset("JavaThread._stack_base"),
                    .stack_size = offset("JavaThread._stack_size"),
                    .owner_id = if_any("JavaThread._monitor_owner_id"),
                    .lock_stack = if_any("JavaThread._lock_stack"),
                    .locks = if_any("LockStack._base[0]"),
                    .tid = offset("OSThread._thread_id"),
                    .class_name = offset("Klass._name"),
                    .symbol_text = offset("Symbol._body"),
                    .monitor_object = offset("ObjectMonitor._object"),
                    .monitor_owner = offset("ObjectMonitor._owner"),
                    .thread_id = FieldOffset(vm, thread, "tid"),
                    .blocker = FieldOffset(vm, thread, "parkBlocker"),
                    .native_thread = FieldOffset(vm, thread, "eetop"),
                    .lock_owner = FieldOffset(vm, lock, "exclusiveOwnerThread")};
  PlanPointers(vm, plan);
  if (vm.release() >= 21) PlanParks(vm, plan);
  return plan;
}

}  // namespace stitch
