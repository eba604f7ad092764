#include "trace/collector/symbols.h"

#include <cxxabi.h>
#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

namespace stitch {
namespace {

constexpr size_t kMaxFrames = 10;

constexpr int kFramePointer = 6;  // DWARF's numbers for rbp and rsp.
constexpr int kStackPointer = 7;

// Demangled, without its parameters.
std::string Readable(const char* symbol) {
  const std::unique_ptr<char, void (*)(void*)> plain(
      std::strncmp(symbol, "_Z", 2) == 0 ? abi::__cxa_demangle(symbol, nullptr, nullptr, nullptr)
                                         : nullptr,
      free);
  std::string name = plain ? plain.get() : symbol;
  constexpr std::string_view kUnnamed = "(anonymous namespace)::";
  for (size_t at = 0; (at = name.find(kUnnamed)) != std::string::npos;)
    name.erase(at, kUnnamed.size());
  return name.substr(0, name.find_first_of("(@"));
}

// Names that the language keeps for its own library, which a program may have linked statically.
bool IsStandard(std::string_view function) {
  return std::ranges::any_of(std::array{"std::", "__", "pthread_", "sem_", "syscall"},
                             [&](const char* prefix) { return function.starts_with(prefix); });
}

}  // namespace

struct ProcessSymbols::Callbacks {
  // Through the process's own root, as it may be in a container. Read, not mapped: a mapped file
  // that is cut short would kill us.
  static int OpenBinary(Dwfl_Module*, void** self, const char* name, Dwarf_Addr, char**,
                        Elf** elf) {
    const std::string path =
        static_cast<ProcessSymbols*>(*self)->proc_folder_ / "root" / (name + 1);
    struct stat file{};
    if (name[0] != '/' || stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return -1;
    const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (fd >= 0) *elf = elf_begin(fd, ELF_C_READ, nullptr);
    return fd;
  }

  static bool ReadStack(Dwfl*, Dwarf_Addr address, Dwarf_Word* word, void* self) {
    const site_record& site = *static_cast<ProcessSymbols*>(self)->unwinding_;
    const uint64_t offset = address - site.sp;
    if (offset >= site.stack_bytes || offset + sizeof(*word) > site.stack_bytes) return false;
    std::memcpy(word, site.stack + offset, sizeof(*word));
    return true;
  }

  static bool SetRegisters(Dwfl_Thread* thread, void* self) {
    const site_record& site = *static_cast<ProcessSymbols*>(self)->unwinding_;
    const Dwarf_Word bp = site.bp, sp = site.sp;
    dwfl_thread_state_register_pc(thread, site.ip);
    return dwfl_thread_state_registers(thread, kFramePointer, 1, &bp) &&
           dwfl_thread_state_registers(thread, kStackPointer, 1, &sp);
  }

  static constexpr Dwfl_Callbacks kFiles = {
      .find_elf = OpenBinary,
      .find_debuginfo = [](Dwfl_Module*, void**, const char*, Dwarf_Addr, const char*, const char*,
                           GElf_Word, char**) { return -1; }};
  static constexpr Dwfl_Thread_Callbacks kThread = {
      .next_thread = [](Dwfl*, void*, void**) { return 0; },
      .get_thread = [](Dwfl*, pid_t, void* self,
                       void** argument) { return (*argument = self) != nullptr; },
      .memory_read = ReadStack,
      .set_initial_registers = SetRegisters};
};

ProcessSymbols::ProcessSymbols(std::filesystem::path proc_folder)
    : proc_folder_(std::move(proc_folder)), modules_(dwfl_begin(&Callbacks::kFiles), dwfl_end) {
  const std::unique_ptr<FILE, int (*)(FILE*)> maps(fopen((proc_folder_ / "maps").c_str(), "re"),
                                                   fclose);
  if (maps) dwfl_linux_proc_maps_report(modules_.get(), maps.get());
  dwfl_report_end(modules_.get(), nullptr, nullptr);
  const auto adopt = [](Dwfl_Module*, void** data, const char*, Dwarf_Addr, void* self) -> int {
    *data = self;
    return DWARF_CB_OK;
  };
  dwfl_getmodules(modules_.get(), adopt, this, 0);
  dwfl_attach_state(modules_.get(), nullptr, 1, &Callbacks::kThread, this);
}

ProcessSymbols::~ProcessSymbols() = default;

std::string ProcessSymbols::Describe(const site_record& site) {
  const std::string variable = Variable(site.address);
  return variable.empty() ? Caller(site) : variable;
}

// Zeroed variables lie past the end of their file's mapping, so take the last one that starts
// below.
std::string ProcessSymbols::Variable(uint64_t address) {
  struct Search {
    uint64_t address;
    uint64_t start = 0;
    Dwfl_Module* module = nullptr;
  } search{address};
  const auto consider = [](Dwfl_Module* module, void**, const char*, Dwarf_Addr start,
                           void* state) -> int {
    Search& best = *static_cast<Search*>(state);
    if (start <= best.address && start >= best.start) best = {best.address, start, module};
    return DWARF_CB_OK;
  };
  dwfl_getmodules(modules_.get(), consider, &search, 0);
  const auto symbol = TableOf(search.module).VariableAt(address);
  if (!symbol) return "";
  return Readable(symbol->name.c_str()) +
         (symbol->offset == 0 ? "" : fmt::format("+{:#x}", symbol->offset));
}

const SymbolTable& ProcessSymbols::TableOf(Dwfl_Module* module) {
  return tables_.try_emplace(module, module).first->second;
}

std::string ProcessSymbols::Caller(const site_record& site) {
  std::vector<uint64_t> frames;
  const auto note = [](Dwfl_Frame* frame, void* state) -> int {
    auto& frames = *static_cast<std::vector<uint64_t>*>(state);
    Dwarf_Addr pc = 0;
    if (!dwfl_frame_pc(frame, &pc, nullptr)) return DWARF_CB_ABORT;
    frames.push_back(pc - 1);  // Within the instruction that made the call.
    return frames.size() < kMaxFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
  };
  unwinding_ = &site;
  dwfl_getthread_frames(modules_.get(), 1, note, &frames);
  const Dwfl_Module* library = dwfl_addrmodule(modules_.get(), site.ip);
  const auto in_library = [&](uint64_t pc) {
    return dwfl_addrmodule(modules_.get(), pc) == library;
  };
  const bool linked_statically = std::ranges::all_of(frames, in_library);
  for (const uint64_t pc : frames) {
    if (!linked_statically && in_library(pc)) continue;
    const auto symbol = TableOf(dwfl_addrmodule(modules_.get(), pc)).FunctionAt(pc);
    if (!symbol) break;
    if (const std::string function = Readable(symbol->name.c_str()); !IsStandard(function))
      return "in " + function;
  }
  return "";
}

}  // namespace stitch
