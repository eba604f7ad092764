#include "trace/collector/stacks/binary.h"

#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <fmt/core.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/core/descriptor.h"
#include "base/core/machine.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/file_systems.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/table_sizes.h"

namespace stitch {
namespace {

constexpr size_t kMaxSites = 1 << 14;
constexpr uint64_t kPageMask = 4095;

// DWARF's numbers for them.
constexpr int kFramePointer = kArm64 ? 29 : 6;
constexpr int kStackPointer = kArm64 ? 31 : 7;
constexpr int kReturnAddress = kArm64 ? 30 : 16;

constexpr Dwfl_Callbacks kFiles = {
    .find_elf =
        [](Dwfl_Module*, void** given, const char*, Dwarf_Addr, char**, Elf** elf) {
          *elf = static_cast<Elf*>(*given);
          return -1;
        },
    .find_debuginfo = [](Dwfl_Module*, void**, const char*, Dwarf_Addr, const char*, const char*,
                         GElf_Word, char**) { return -1; }};

// The code of an interpreter or a virtual machine is never the application's, though it be the
// program. Each offers one of these to those who embed or extend it.
bool IsRuntime(const SymbolTable& symbols) {
  return symbols.ExportsAny({"Py_Initialize", "napi_create_function", "JNI_CreateJavaVM",
                             "JLI_Launch", "ruby_init", "zend_execute", "Perl_sv_setsv_flags",
                             "enif_alloc"});
}

}  // namespace

Binary::Binary(const std::filesystem::path& path, bool own)
    : own_(own), session_(dwfl_begin(&kFiles), dwfl_end) {
  const std::optional<Descriptor> file = OpenTraced(path);
  opened_ = !file && errno == ENOEXEC;  // It will have no names at a later try either.
  if (!file) return;
  const int fd = file->get();
  opened_ = true;
  file_ = ClosedFile(fd, path);
  struct statfs system{};
  remote_ = fstatfs(fd, &system) != 0 || !IsLocalFileSystem(system.f_type);
  // Read, not mapped: a mapped file that is cut short would kill us.
  elf_ = elf_begin(fd, ELF_C_READ, nullptr);
  if (HasModestTables(elf_)) ReadSegments();
  Dwfl_Module* module = segments_.empty()
                            ? nullptr
                            : dwfl_report_module(session_.get(), "", segments_.front().address,
                                                 segments_.back().address + segments_.back().size);
  if (module == nullptr) {
    elf_end(std::exchange(elf_, nullptr));
    return;
  }
  dwfl_report_end(session_.get(), nullptr, nullptr);
  void** given = nullptr;
  dwfl_module_info(module, &given, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr);
  *given = elf_;
  symbols_.emplace(module, fd, file_);
  Dwarf_Addr bias = 0;
  if (HasModestUnwindTables(elf_, fd)) unwind_tables_ = dwfl_module_eh_cfi(module, &bias);
  is_runtime_ = IsRuntime(*symbols_);
  own_ = own_ && !is_runtime_;
  if (path.filename() == "exe") ReadGoTables(path);
  if (own_ && !go_) inlined_ = InlinedCalls(fd);
  elf_cntl(elf_, ELF_C_FDDONE);
}

void Binary::ReadGoTables(const std::filesystem::path& path) {
  try {
    // Its tables stay mapped.
    const std::optional<Descriptor> aside =
        IsGo(ElfImage(path)) ? OpenTracedAside(path) : std::nullopt;
    if (aside) go_ = GoProgram::Open(ElfImage(*aside));
  } catch (const Error&) {
    return;  // Its symbols and frame pointers remain, and the probes say that its version is
             // unknown.
  }
  if (go_) go_module_ = MainModuleOf(*go_);
}

bool Binary::DescribeGo(uint64_t address, CodeSite& site) const {
  const auto function = go_ ? go_->FunctionAt(address) : std::nullopt;
  const auto frame_size = function ? go_->FrameSize(address) : std::nullopt;
  if (!frame_size) return false;
  site.function = function->name;
  site.own = IsOwnGo(site.function, go_module_);
  for (const std::string_view name : go_->InlinedAt(address)) {
    if (IsOwnGo(name, go_module_)) site.inlined.emplace_back(name);
  }
  site.reason = ReasonOfRuntime(site.function);
  // Below these lies another stack, or none.
  constexpr std::array<std::string_view, 6> kLast = {"runtime.goexit",      "runtime.mstart",
                                                     "runtime.mcall",       "runtime.morestack",
                                                     "runtime.systemstack", "runtime.asmcgocall"};
  site.base = std::ranges::count(kLast, site.function) != 0 ? CodeSite::Base::kOutermost
                                                            : CodeSite::Base::kStackPointer;
  // On arm64 a frame ends with the return address, and on x86-64 it follows that.
  site.frame_size = static_cast<int32_t>(*frame_size + (kArm64 ? 0 : sizeof(address)));
  if (kArm64) site.saved_return = -site.frame_size;
  site.saved_frame_pointer = 0;
  return true;
}

Binary::~Binary() = default;

void Binary::ReadSegments() {
  GElf_Phdr header{};
  for (int index = 0; gelf_getphdr(elf_, index, &header) != nullptr; ++index) {
    // The tables are about six times their index.
    if (header.p_type == PT_GNU_EH_FRAME) table_bytes_ = 7 * header.p_filesz;
    if (header.p_type != PT_LOAD) continue;
    const uint64_t lead = header.p_offset & kPageMask;
    segments_.push_back({header.p_offset - lead, header.p_vaddr - lead, header.p_memsz + lead});
    if (header.p_flags & PF_X) code_.push_back(segments_.back());
  }
}

uint64_t Binary::Bias(uint64_t start, uint64_t file_offset) const {
  // Two segments may share a page of the file, at which only the later one's mapping begins.
  Segment mapped{};
  for (const Segment& code : code_) {
    if (file_offset - code.file_offset < code.size && code.file_offset >= mapped.file_offset)
      mapped = code;
  }
  return start - (mapped.address + file_offset - mapped.file_offset);
}

const CodeSite& Binary::SiteAt(uint64_t address, bool innermost, const ClosedFile::Paths& paths) {
  if (sites_.size() == kMaxSites) {
    sites_.clear();
    functions_.clear();
  }
  const auto [at, added] = sites_.try_emplace(address);
  if (added && symbols_) {
    if (!DescribeGo(address, at->second)) {
      ReadUnwindRule(address, at->second);
      if (!Name(address, paths, at->second))  // Another process may still lead to it.
        return unnamed_ = std::move(sites_.extract(at).mapped());
    }
    // On arm64, glibc's loop has no such instruction.
    if ((innermost && Spins(address, paths)) ||
        (kArm64 && at->second.function == "pthread_spin_lock"))
      at->second.reason = Reason::kSpinning;
  }
  return at->second;
}

bool Binary::Name(uint64_t address, const ClosedFile::Paths& paths, CodeSite& site) {
  bool reached = true;
  if (const std::optional<uint64_t> start = symbols_->StartOfFunction(address)) {
    std::string& name = functions_[*start];
    if (const auto symbol = name.empty() ? symbols_->FunctionAt(address, paths) : std::nullopt) {
      reached = !symbol->name.empty();
      name = Readable(symbol->name);
    }
    site.function = name;
  }
  site.own = own_ && !IsStandard(site.function);
  for (const std::string_view name : inlined_.At(address)) site.inlined.emplace_back(name);
  site.reason = ReasonOfRuntime(site.function);
  return reached;
}

void Binary::ReadUnwindRule(uint64_t address, CodeSite& site) const {
  Dwarf_Frame* found = nullptr;
  if (unwind_tables_ == nullptr || dwarf_cfi_addrframe(unwind_tables_, address, &found) != 0)
    return;
  const std::unique_ptr<Dwarf_Frame, void (*)(void*)> frame(found, free);
  std::array<Dwarf_Op, 3> room{};
  Dwarf_Op* rule = nullptr;
  size_t steps = 0;
  site.has_rule = true;
  site.base = CodeSite::Base::kOutermost;
  // 0 if the register is unchanged, and nothing if it is lost or its rule is unusual.
  const auto saved_at = [&](int number) -> std::optional<int32_t> {
    if (dwarf_frame_register(found, number, room.data(), &rule, &steps) != 0) return std::nullopt;
    if (steps == 0 && rule == nullptr) return 0;
    if (steps != 2 || rule[1].atom != DW_OP_plus_uconst) return std::nullopt;
    return static_cast<int32_t>(rule[1].number);
  };
  const std::optional<int32_t> saved_return = saved_at(kReturnAddress);
  if (!saved_return) return;
  if (dwarf_frame_cfa(found, &rule, &steps) != 0 || steps != 1 || rule->atom != DW_OP_bregx) return;
  if (rule->number != kStackPointer && rule->number != kFramePointer) return;
  site.base =
      rule->number == kStackPointer ? CodeSite::Base::kStackPointer : CodeSite::Base::kFramePointer;
  site.frame_size = static_cast<int32_t>(rule->number2);
  site.saved_frame_pointer = saved_at(kFramePointer).value_or(0);
  site.saved_return = *saved_return;
}

// A loop that waits for a lock spends nearly all of its time in a `pause`, so it is interrupted
// just after that. arm64 has `yield` and `isb` for it.
bool Binary::Spins(uint64_t address, const ClosedFile::Paths& paths) const {
  const auto code =
      std::ranges::find_if(code_, [&](auto& one) { return address - one.address < one.size; });
  if (code == code_.end()) return false;
  std::array<char, sizeof(uint32_t)> bytes{};
  file_.Read(paths, address - code->address + code->file_offset - bytes.size(), bytes);
  const auto before = std::bit_cast<uint32_t>(bytes);
  return kArm64 ? before == 0xd503203f || before == 0xd5033fdf : before >> 16 == 0x90f3;
}

std::string Binary::VariableAt(uint64_t address, const ClosedFile::Paths& paths) const {
  const auto symbol = symbols_ ? symbols_->VariableAt(address, paths) : std::nullopt;
  if (!symbol || symbol->name.empty()) return "";
  return Readable(symbol->name) +
         (symbol->offset == 0 ? "" : fmt::format("+{:#x}", symbol->offset));
}

size_t Binary::MemoryBytes() const {
  constexpr size_t kSiteBytes = 200;
  return table_bytes_ + inlined_.MemoryBytes() +
         (sites_.size() + functions_.size() / 2) * kSiteBytes +
         (symbols_ ? symbols_->MemoryBytes() : 0);
}

}  // namespace stitch
