#include "trace/collector/runtimes/openssl_plan.h"

#include <algorithm>
#include <array>

#include "trace/collector/runtimes/bpf/openssl_records.h"

namespace stitch {
namespace {

using namespace std::string_view_literals;

constexpr size_t kCallBytes = 5;

// The addresses of what may be calls, each with its target.
std::vector<std::pair<uint64_t, uint64_t>> CallsOf(const ElfImage& library, std::string_view name) {
  const auto [address, code] = library.Exported(name);
  std::vector<std::pair<uint64_t, uint64_t>> calls;
  for (size_t at = code.find('\xe8'); at != code.npos; at = code.find('\xe8', at + 1)) {
    calls.emplace_back(address + at,
                       address + at + kCallBytes + library.Read<int32_t>(address + at + 1));
  }
  return calls;
}

// The first conditional jump from `address` on, if nothing before it loses the sign of the result.
uint64_t FindTestOfResult(const ElfImage& library, uint64_t address) {
  static constexpr std::array kHarmless = {
      "\x85\xc0"sv,                              // test eax, eax
      "\x0f\x4f\x04\x24"sv,                      // cmovg eax, [rsp]
      "\x48\x8b\x54\x24\x08"sv,                  // mov rdx, [rsp + 8]
      "\x48\x8b\x4c\x24\x08"sv,                  // mov rcx, [rsp + 8]
      "\x64\x48\x2b\x14\x25\x28\x00\x00\x00"sv,  // The checks of the stack's canary.
      "\x64\x48\x33\x0c\x25\x28\x00\x00\x00"sv};
  for (;;) {
    const std::string_view code = library.From(address);
    const auto opcode = library.Read<uint16_t>(address);
    if ((opcode & 0xf0) == 0x70 || (opcode & 0xf0ff) == 0x800f) return address;
    const auto known = std::ranges::find_if(
        kHarmless, [&](std::string_view one) { return code.starts_with(one); });
    if (known == kHarmless.end()) throw Error("it returns in an unknown way");
    address += known->size();
  }
}

// SSL_read and SSL_read_ex are short, and call one inner function, as do the two for writing. Bytes
// of both that agree on a target are no accident, so no instruction has to be decoded.
uint64_t FindInnerCall(const ElfImage& library, const std::string& name) {
  const auto others = CallsOf(library, name + "_ex");
  for (const auto& [address, target] : CallsOf(library, name)) {
    if (others.size() == 1 && others.front().second == target) return address;
  }
  throw Error("{} has an unknown form", name);
}

uint64_t FindFirstPush(const ElfImage& library, std::string_view name) {
  constexpr std::string_view kBranchTarget = "\xf3\x0f\x1e\xfa";
  const auto [entry, code] = library.Exported(name);
  const uint64_t address = entry + (code.starts_with(kBranchTarget) ? kBranchTarget.size() : 0);
  const auto opcode = library.Read<uint16_t>(address);
  if (code.empty() || ((opcode & 0xf8) != 0x50 && (opcode & 0xf8ff) != 0x5041))
    throw Error("{} has an unknown form", name);
  return address;
}

}  // namespace

// The kernel emulates calls, jumps and pushes, so it runs nothing in the process for these.
std::vector<Uprobes::Site> PlanOpenSslProbes(const ElfImage& library) {
  const uint64_t read = FindInnerCall(library, "SSL_read");
  const uint64_t write = FindInnerCall(library, "SSL_write");
  std::vector<Uprobes::Site> sites = {
      {FindFirstPush(library, "SSL_do_handshake"), OPENSSL_HANDSHAKE},
      {read, OPENSSL_READ},
      {FindTestOfResult(library, read + kCallBytes), OPENSSL_HAS_READ},
      {write, OPENSSL_WRITE},
      {FindTestOfResult(library, write + kCallBytes), OPENSSL_HAS_WRITTEN}};
  for (Uprobes::Site& site : sites) site.offset = library.FileOffset(site.offset);
  return sites;
}

}  // namespace stitch
