#include "trace/collector/stacks/frame_names.h"

#include <algorithm>
#include <array>
#include <initializer_list>
#include <stdexcept>

// libstdc++'s demangler, in the form that hands over its output as it goes and allocates nothing.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __gcclibcxx_demangle_callback(const char*, void (*)(const char*, size_t, void*),
                                             void*);

namespace stitch {
namespace {

using Words = std::initializer_list<std::string_view>;

bool StartsWithAny(std::string_view text, Words prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
}

bool ContainsAny(std::string_view text, Words parts) {
  return std::ranges::any_of(parts, [&](auto part) { return text.find(part) != text.npos; });
}

void ReplaceAll(std::string& text, std::string_view old, std::string_view with) {
  for (size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size()) {
    text.replace(at, old.size(), with);
  }
}

// Rust ends each symbol with a hash, and spells punctuation out.
bool TidyRust(std::string& name) {
  constexpr size_t kHashBytes = 19;
  if (name.size() <= kHashBytes || name.compare(name.size() - kHashBytes, 3, "::h") != 0 ||
      name.find_first_not_of("0123456789abcdef", name.size() - kHashBytes + 3) != name.npos) {
    return false;
  }
  name.resize(name.size() - kHashBytes);
  constexpr std::array<std::pair<std::string_view, std::string_view>, 8> kSpellings = {
      {{"_$", "$"},
       {"$LT$", "<"},
       {"$GT$", ">"},
       {"$u20$", " "},
       {"$u7b$", "{"},
       {"$u7d$", "}"},
       {"$RF$", "&"},
       {"..", "::"}}};
  for (const auto& [spelt, meant] : kSpellings) ReplaceAll(name, spelt, meant);
  return true;
}

// What is left of a C++ signature without its return type and whatever stands in brackets.
std::string BareName(std::string_view signature) {
  std::string name;
  int depth = 0;
  for (const char letter : signature) {
    if (depth == 0 && name.ends_with("operator")) break;
    depth += letter == '<' || letter == '(' || letter == '[';
    if (depth == 0) name += letter;
    depth -= depth > 0 && (letter == '>' || letter == ')' || letter == ']');
  }
  for (const std::string_view qualifier : {" const", " volatile", " &&", " &"}) {
    ReplaceAll(name, qualifier, "");
  }
  name.erase(name.find_last_not_of(' ') + 1);
  return name.substr(name.rfind(' ') + 1);
}

// A symbol can refer to its own earlier parts, so one of 300 bytes can stand for terabytes. Such a
// one, like any that is not understood, gives nothing.
std::string Demangled(const std::string& symbol) {
  constexpr size_t kLongest = 1 << 16;
  // The search for a pack of parameters writes nothing, so it cannot be stopped.
  constexpr int kMostReferencesWithPack = 40;
  if (ContainsAny(symbol, {"Dp", "sp", "sZ", "sP"})) {
    int references = 0;
    for (size_t at = 0; (at = symbol.find_first_of("ST", at)) != symbol.npos;) {
      at = symbol.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", at);
      references += at != symbol.npos && symbol[at] == '_';
    }
    if (references > kMostReferencesWithPack) return "";
  }
  const auto append = [](const char* text, size_t size, void* name) {
    if (static_cast<std::string*>(name)->append(text, size).size() > kLongest)
      throw std::length_error("symbol");
  };
  try {
    std::string name;
    return __gcclibcxx_demangle_callback(symbol.c_str(), append, &name) == 0 ? name : "";
  } catch (const std::length_error&) {
    return "";
  }
}

}  // namespace

std::string Readable(const std::string& symbol) {
  if (!symbol.starts_with("_Z")) return symbol.substr(0, symbol.find_first_of(".@"));
  std::string mangled = symbol.substr(0, std::min(symbol.find('@'), symbol.find(".llvm.")));
  std::string name = Demangled(mangled);
  if (name.empty()) return mangled;
  if (TidyRust(name)) return name;
  ReplaceAll(name, "(anonymous namespace)::", "");
  return BareName(name);
}

bool IsStandard(std::string_view function) {
  function.remove_prefix(function.starts_with('<') ? 1 : 0);
  return StartsWithAny(function, {"std::", "core::", "alloc::", "_", "pthread_", "sem_", "syscall",
                                  "operator", "start_thread", "clone"});
}

std::string_view MainModuleIn(std::string_view data) {
  // Go's linker puts its notes on the build first, but a C linker puts them after C's data.
  constexpr std::string_view kKey = "\nmod\t";
  const size_t at = data.find(kKey, data.find("\xff Go buildinf:"));
  const std::string_view rest = at == data.npos ? "" : data.substr(at + kKey.size());
  return rest.substr(0, rest.find('\t'));
}

std::string MainModuleOf(const GoProgram& program) {
  for (const ElfImage::Segment& segment : program.image().segments()) {
    const std::string_view module = segment.writable ? MainModuleIn(segment.bytes) : "";
    if (!module.empty()) return std::string(module);
  }
  return "";
}

bool IsOwnGo(std::string_view function, std::string_view module) {
  if (function.starts_with("main.")) return true;
  if (module.empty() || !function.starts_with(module)) return false;
  return StartsWithAny(function.substr(module.size()), {".", "/"});
}

CompiledName NameOfCompiled(std::string_view entry) {
  // Python: "py::function:/path/file.py".
  if (entry.starts_with("py::")) {
    entry.remove_prefix(4);
    const std::string_view name = entry.substr(0, entry.find(':'));
    const std::string_view file = entry.substr(std::min(name.size() + 1, entry.size()));
    return {std::string(name), SourceOfPython(file), "", std::string(file)};
  }
  // The JVM: "void com.shop.Cart.add(int)". A hidden class has its address after its name.
  if (const size_t open = entry.find('('); entry.ends_with(')') && entry.find(':') == entry.npos) {
    entry = entry.substr(0, open);
    entry.remove_prefix(entry.rfind(' ') + 1);
    const bool own = entry.find('.') != entry.npos &&
                     !StartsWithAny(entry, {"java.", "javax.", "jakarta.", "jdk.", "sun.",
                                            "com.sun.", "kotlin.", "scala."});
    if (ContainsAny(entry, {"/0x", "+0x"})) return {std::string(entry), CodeSource::kMadeAtRunTime};
    // Nashorn compiles scripts into a package of the JDK.
    const bool of_jdk = StartsWithAny(entry, {"java.", "javax.", "jdk.", "sun.", "com.sun."}) &&
                        !ContainsAny(entry, {".scripts."});
    return {std::string(entry), own ? CodeSource::kApplication : CodeSource::kLibrary,
            of_jdk || entry.find('.') == entry.npos ? "" : entry.substr(0, entry.rfind('.'))};
  }
  // V8: "JS:*function /path/file.js:3:1". Other entries, such as a regular expression's, may hold
  // data, so they keep only their kind.
  const std::string_view kind = entry.substr(0, entry.find(':'));
  if (kind != "JS" && kind != "LazyCompile" && kind != "Function") {
    return {std::string(kind.substr(0, kind.find(' ')))};
  }
  entry.remove_prefix(std::min(entry.find_first_not_of(":*~^+", kind.size()), entry.size()));
  const std::string_view name = entry.substr(0, entry.find(' '));
  // A name may have blanks, as "get total" does.
  const size_t place = std::min({entry.find(" /"), entry.find(" file:"), entry.find(" node:")});
  const bool in_file = place != entry.npos && (!name.empty() || place == 0);
  const CodeSource source =
      in_file ? SourceOfScript(entry.substr(place + 1)) : CodeSource::kMadeAtRunTime;
  std::string_view url = in_file ? entry.substr(place + 1) : "";
  url = url.substr(0, url.find_last_not_of(":0123456789") + 1);  // Its line and column follow.
  if (!name.empty() || !in_file)
    return {std::string(name.empty() ? "eval" : name), source, "", FileOfScript(url)};
  const std::string_view path = PathOfScript(entry.substr(1));
  return {std::string(path.substr(path.rfind('/') + 1)), source, "", FileOfScript(url)};
}

bool IsInterpreter(std::string_view name) {
  return name == "Interpreter" || name == "Builtins_InterpreterEntryTrampoline" ||
         name == "Builtin:InterpreterEntryTrampoline";
}

Reason ReasonOfRuntime(std::string_view function) {
  const bool collects = StartsWithAny(function, {"runtime.gcBgMarkWorker",
                                                 "runtime.gcAssistAlloc",
                                                 "runtime.gcDrain",
                                                 "runtime.gcStart",
                                                 "runtime.gcMark",
                                                 "runtime.bgsweep",
                                                 "v8::internal::Heap::CollectGarbage",
                                                 "v8::internal::Heap::PerformGarbageCollection",
                                                 "v8::internal::IncrementalMarking::Step",
                                                 "v8::internal::IncrementalMarking::Advance",
                                                 "v8::internal::ConcurrentMarking::",
                                                 "v8::internal::MarkingVisitorBase::",
                                                 "v8::internal::MarkCompactCollector::",
                                                 "v8::internal::Scavenger",
                                                 "v8::internal::Sweeper::",
                                                 "gc_collect_main",
                                                 "VM_ParallelGC",
                                                 "VM_GenCollect",
                                                 "VM_G1Collect",
                                                 "VM_G1Pause",
                                                 "VM_GC_Operation",
                                                 "ParallelScavengeHeap::failed",
                                                 "PSPromotionManager::",
                                                 "PSParallelCompact::",
                                                 "ParCompactionManager::",
                                                 "G1ParScanThreadState::",
                                                 "G1FullGC",
                                                 "ZMark::drain",
                                                 "ZMark::follow_",
                                                 "ZMark::mark_and_follow",
                                                 "ZMarkYoung",
                                                 "ZMarkOld",
                                                 "ZBarrier::mark_from_",
                                                 "ZBarrier::mark_young_",
                                                 "mark_barrier_on_oop_array",
                                                 "ZLiveMap::iterate",
                                                 "ZRelocateTask",
                                                 "ZRelocateWork",
                                                 "ZRemembered::scan",
                                                 "ShenandoahMark::",
                                                 "ShenandoahConcurrent",
                                                 "ShenandoahFullGC",
                                                 "ShenandoahDegenGC",
                                                 "ShenandoahHeap::marked_object_",
                                                 "ShenandoahUpdateHeapRefs",
                                                 "ShenandoahSTWMark"});
  return collects ? Reason::kGarbageCollection : Reason::kNone;
}

bool IsKernelPlumbing(std::string_view function) {
  return StartsWithAny(function, {"__schedule", "schedule", "entry_SYSCALL", "do_syscall_64",
                                  "x64_sys_call", "asm_", "bpf_", "__bpf_", "srso_", "__switch_to",
                                  "el0", "__el0", "do_el0_", "invoke_syscall"});
}

Reason ReasonOfKernel(std::string_view function) {
  if (StartsWithAny(function, {"try_to_free_", "do_try_to_free_pages", "shrink_node",
                               "shrink_lruvec", "reclaim_throttle", "mem_cgroup_handle_over_high",
                               "__mem_cgroup_handle_over_high", "try_to_compact_pages"})) {
    return Reason::kMemoryReclaim;
  }
  if (StartsWithAny(function, {"expand_fdtable", "expand_files"})) return Reason::kDescriptorTable;
  if (StartsWithAny(function, {"__mutex_lock", "rwsem_down_", "percpu_rwsem_wait", "osq_lock",
                               "queued_spin_lock_slowpath", "native_queued_spin_lock_slowpath",
                               "__pv_queued_spin_lock_slowpath"})) {
    return Reason::kKernelLock;
  }
  // These wait for pages that are not in memory. Whether they once were is for the caller to say.
  if (StartsWithAny(function, {"filemap_get_pages", "filemap_update_page", "filemap_read_folio",
                               "filemap_fault", "page_cache_sync_ra", "do_swap_page"})) {
    return Reason::kRefault;
  }
  if (StartsWithAny(function, {"handle_mm_fault", "do_user_addr_fault", "do_page_fault"}))
    return Reason::kPageFault;
  return Reason::kNone;
}

}  // namespace stitch
