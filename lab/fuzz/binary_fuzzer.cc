// A damaged program or library gives names, unwind rules and probes within the file, or an Error.
#include <fcntl.h>
#include <gelf.h>

#include "lab/fuzz/arbitrary.h"
#include "trace/collector/runtimes/go_plan.h"
#include "trace/collector/runtimes/openssl_plan.h"
#include "trace/collector/stacks/binary.h"

namespace stitch::fuzz {
namespace {

namespace fs = std::filesystem;

// A copy of a sound file. It is called as in /proc, where alone Go's tables are looked for.
class Sample {
 public:
  explicit Sample(const char* name)
      : folder_(fs::temp_directory_path() / fmt::format("stitch-{}-{}", name, getpid())) {
    fs::create_directory(folder_);
    fs::copy_file(fs::path(STITCH_SAMPLES) / name, path());
    file_ = Descriptor(open(path().c_str(), O_RDWR | O_CLOEXEC), "open a sample");
    sound_.resize(fs::file_size(path()));
    Must(pread(file_.get(), sound_.data(), sound_.size(), 0), "read a sample");
    elf_version(EV_CURRENT);
    const std::unique_ptr<Elf, int (*)(Elf*)> elf(elf_memory(sound_.data(), sound_.size()),
                                                  elf_end);
    GElf_Ehdr header{};
    gelf_getehdr(elf.get(), &header);
    parts_ = {{.sh_size = header.e_phoff + header.e_phnum * sizeof(GElf_Phdr)},
              {.sh_offset = header.e_shoff, .sh_size = header.e_shnum * sizeof(GElf_Shdr)}};
    for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
      GElf_Shdr part{};
      gelf_getshdr(section, &part);
      if (part.sh_type == SHT_NOBITS || part.sh_size == 0) continue;
      parts_.push_back(part);
      if ((part.sh_flags & SHF_EXECINSTR) != 0 && part.sh_size > code_.sh_size) code_ = part;
    }
  }
  Sample(const Sample&) = delete;
  ~Sample() {
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  fs::path path() const { return folder_ / "exe"; }
  size_t size() const { return sound_.size(); }

  uint64_t AnyInstruction(FuzzedDataProvider& input) const {
    return code_.sh_addr + input.ConsumeIntegralInRange<uint64_t>(0, code_.sh_size);
  }

  // Often near the start of a section, where its own header is.
  void Damage(FuzzedDataProvider& input) const {
    Write(sound_, 0);
    for (int left = input.ConsumeIntegralInRange(0, 8); left > 0; --left) {
      const GElf_Shdr& part = parts_[input.ConsumeIntegralInRange<size_t>(0, parts_.size() - 1)];
      const uint64_t reach = std::min<uint64_t>(part.sh_size, input.ConsumeBool() ? 512 : -1);
      const uint64_t at = part.sh_offset + input.ConsumeIntegralInRange<uint64_t>(0, reach - 1);
      const size_t count = input.ConsumeIntegralInRange(1, 8);
      Write(input.ConsumeBytesAsString(std::min(count, size() - at)), at);
    }
  }

  void Cut(size_t size) const {
    Must(ftruncate(file_.get(), static_cast<off_t>(size)), "cut a sample");
  }

 private:
  void Write(std::string_view bytes, uint64_t at) const {
    Must(pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(at)), "write a sample");
  }

  fs::path folder_;
  Descriptor file_;
  std::string sound_;
  std::vector<GElf_Shdr> parts_;
  GElf_Shdr code_{};
};

void Plan(const Sample& sample) {
  try {
    if (const auto program = GoProgram::Open(ElfImage(sample.path()))) {
      const GoPlan plan = PlanProbes(*program);
      for (const go_site& site : std::span(plan.settings.sites, plan.site_count))
        STITCH_CHECK(program->image().FileOffset(site.address) < sample.size());
    } else {
      for (const Uprobes::Site& site : PlanOpenSslProbes(ElfImage(sample.path())))
        STITCH_CHECK(site.offset < sample.size());
    }
  } catch (const Error&) {
    return;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Sample library("library"), stripped("stripped"), go("go");
  FuzzedDataProvider input(data, size);
  const auto dice = input.ConsumeIntegral<uint8_t>();
  // The Go program takes a hundred times as long.
  const Sample& sample = dice == 255 ? go : dice % 2 == 0 ? library : stripped;
  sample.Damage(input);
  Plan(sample);
  Binary binary(sample.path(), true);
  if (input.ConsumeIntegral<uint8_t>() > 240)
    sample.Cut(input.ConsumeIntegralInRange<size_t>(0, sample.size()));
  for (int count = 0; count < 16; ++count) {
    const uint64_t named = sample.AnyInstruction(input);
    for (const bool innermost : {false, true})
      STITCH_CHECK(binary.SiteAt(named, innermost).function.size() <= sample.size());
    binary.VariableAt(input.ConsumeIntegral<uint16_t>());
  }
  return 0;
}

}  // namespace stitch::fuzz
