// SSL_read, SSL_write and their _ex forms differ with each version and compiler, but all go through
// the table that TLS_method returns. The probes go in what that names, ssl3_read and ssl3_write,
// which have hardly changed since OpenSSL 1.1.1. See journal/collector/openssl-probes.md.
#include "trace/collector/runtimes/openssl_plan.h"

#include <algorithm>
#include <set>

#include "trace/collector/runtimes/bpf/openssl_records.h"
#include "trace/collector/runtimes/instructions.h"

namespace stitch {
namespace {

using enum Instruction::Register;
using Flow = Instruction::Flow;

constexpr uint64_t kNearby = 96;  // Bytes.
constexpr int64_t kWord = sizeof(uint64_t);

// Of an instruction of arm64.
uint64_t LastNumber(const Instruction& one) {
  return std::strtoull(one.text.c_str() + one.text.rfind('#') + 1, nullptr, 0);
}

// TLS_method only returns its address.
uint64_t FindTable(const ElfImage& library) {
  const auto [address, code] = library.Exported(kOpenSslMark);
  uint64_t page = 0;
  for (const Instruction& one : Decode(library, address, code.size())) {
    if (one.text.starts_with("adrp x0, #")) page = LastNumber(one);
    if (one.text.starts_with("add x0, x0, #")) return page + LastNumber(one);
    const auto operand = library.Read<int32_t>(one.end - sizeof(int32_t));
    if (one.text.starts_with("lea rax, [rip")) return one.end + operand;
    if (one.text.starts_with("mov eax, 0x")) return operand;
  }
  throw Error("its table of methods was not found");
}

// They pass that record type on.
bool MovesApplicationData(const ElfImage& library, uint64_t function) {
  return std::ranges::any_of(Reachable(library, function), [](const Instruction& one) {
    return one.text == "mov esi, 0x17" || one.text.ends_with(" w1, #0x17");
  });
}

// The methods that peek and write come next.
int64_t FindSlotOfRead(const ElfImage& library, uint64_t table) {
  constexpr int64_t kLatest = 16 * kWord;
  int in_a_row = 0;
  for (int64_t slot = 2 * kWord; slot <= kLatest; slot += kWord) {
    const uint64_t method = library.Pointer(table + slot);
    in_a_row = method != 0 && MovesApplicationData(library, method) ? in_a_row + 1 : 0;
    if (in_a_row == 3) return slot - 2 * kWord;
  }
  throw Error("its methods have an unknown form");
}

// The first emulated instruction from `address` on that still has these registers. Failing that,
// the one at `address`.
uint64_t CheapestPlace(const ElfImage& library, uint64_t address, uint8_t registers) {
  for (const Instruction& one : Decode(library, address, kNearby)) {
    if (one.emulated) return one.address;
    const bool lands = one.text.starts_with("endbr") || one.text == "hint #0x22";
    if (lands && one.address == address) {
      address = one.end;
      continue;
    }
    // This swaps a result of 1 for a number of bytes, and only the sign is read.
    if (one.text.starts_with("cmovg eax") ||
        (one.text.starts_with("csel w0") && one.text.ends_with("w0, gt")))
      continue;
    if (one.flow != Flow::kOn || (one.writes & registers) != 0) return address;
  }
  throw Error("its code has an unknown form");
}

// Both methods take a session, a buffer, its size and a place for the count.
Uprobes::Site EntryOf(const ElfImage& library, uint64_t method, uint64_t cookie) {
  // ssl3_read is mostly just a jump, with one more argument before the last.
  bool moved = false;
  for (const Instruction& one : Decode(library, method, kNearby)) {
    if (one.emulated && moved) return {one.address, cookie | OPENSSL_COUNT_IS_FIFTH};
    if (one.flow != Flow::kOn ||
        (one.writes & (kFirst | kSecond | kThird | (moved ? kFifth : kFourth))) != 0)
      break;
    moved |= one.text == "mov r8, rcx" || one.text == "mov x4, x3";
  }
  return {CheapestPlace(library, method, kFirst | kSecond | kThird | kFourth), cookie};
}

// It calls another method for the bytes, and a second time only in a renegotiation.
uint64_t ReturnOfRead(const ElfImage& library, uint64_t method) {
  for (const Instruction& one : Reachable(library, method)) {
    if (one.flow == Flow::kCall && one.slot != 0) return one.end;
  }
  throw Error("it reads in an unknown way");
}

// ssl3_write ends with a jump, so its result is first seen by whichever function called it.
std::set<uint64_t> ReturnsOfWrite(const ElfImage& library, int64_t slot) {
  std::set<uint64_t> returns;
  for (const char* name : {"SSL_write", "SSL_write_ex"}) {
    const auto [address, code] = library.Exported(name);
    const size_t before = returns.size();
    for (const Instruction& one :
         code.empty() ? std::vector<Instruction>() : Reachable(library, address)) {
      if (one.flow != Flow::kCall) continue;
      if (one.slot == slot ||
          (one.target != 0 &&
           std::ranges::count(Reachable(library, one.target), slot, &Instruction::slot) != 0))
        returns.insert(one.end);
    }
    if (returns.size() == before) throw Error("{} has an unknown form", name);
  }
  return returns;
}

uint64_t EntryOf(const ElfImage& library, std::string_view name, uint8_t registers) {
  const auto [address, code] = library.Exported(name);
  if (code.empty()) throw Error("it has no {}", name);
  return CheapestPlace(library, address, registers);
}

}  // namespace

// Python's wheels put a hash in the name of their copy.
bool IsLibssl(std::string_view path) {
  return path.find("/libssl.so") != path.npos || path.find("/libssl-") != path.npos;
}

std::vector<Uprobes::Site> PlanOpenSslProbes(ElfImage library) {
  library.ReadRelocations();
  const uint64_t table = FindTable(library);
  const int64_t read_slot = FindSlotOfRead(library, table), write_slot = read_slot + 2 * kWord;
  const uint64_t read = library.Pointer(table + read_slot);
  std::vector<Uprobes::Site> sites = {
      {EntryOf(library, "SSL_free", kFirst), OPENSSL_FREE},
      {CheapestPlace(library, ReturnOfRead(library, read), kResult), OPENSSL_HAS_READ}};
  for (const uint64_t address : ReturnsOfWrite(library, write_slot))
    sites.push_back({CheapestPlace(library, address, kResult), OPENSSL_HAS_WRITTEN});
  // Last, so that where they are placed one by one no call is seen to begin and not to end.
  sites.push_back({EntryOf(library, "SSL_do_handshake", kFirst | kStack), OPENSSL_HANDSHAKE});
  sites.push_back(EntryOf(library, library.Pointer(table + write_slot), OPENSSL_WRITE));
  sites.push_back(EntryOf(library, read, OPENSSL_READ));
  for (Uprobes::Site& site : sites) site.offset = library.FileOffset(site.offset);
  return sites;
}

}  // namespace stitch
