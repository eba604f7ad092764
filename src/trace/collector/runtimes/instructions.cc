#include "trace/collector/runtimes/instructions.h"

#include <capstone/capstone.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/core/machine.h"

namespace stitch {
namespace {

using Flow = Instruction::Flow;

uint8_t X86RegisterOf(uint16_t part) {
  switch (part) {
      // clang-format off
    case X86_REG_RAX: case X86_REG_EAX: case X86_REG_AX: case X86_REG_AL: case X86_REG_AH:
      return Instruction::kResult;
    case X86_REG_RCX: case X86_REG_ECX: case X86_REG_CX: case X86_REG_CL: case X86_REG_CH:
      return Instruction::kFourth;
    case X86_REG_RDX: case X86_REG_EDX: case X86_REG_DX: case X86_REG_DL: case X86_REG_DH:
      return Instruction::kThird;
    case X86_REG_RSI: case X86_REG_ESI: case X86_REG_SI: case X86_REG_SIL:
      return Instruction::kSecond;
    case X86_REG_RDI: case X86_REG_EDI: case X86_REG_DI: case X86_REG_DIL:
      return Instruction::kFirst;
    case X86_REG_R8: case X86_REG_R8D: case X86_REG_R8W: case X86_REG_R8B:
      return Instruction::kFifth;
    case X86_REG_RSP: case X86_REG_ESP:
      return Instruction::kStack;
    // clang-format on
    default:
      return 0;
  }
}

int64_t SlotOf(const cs_x86_op& operand) {
  return operand.type == X86_OP_MEM && operand.mem.base != X86_REG_RIP ? operand.mem.disp : 0;
}

uint8_t Arm64RegisterOf(int part) {
  if (part == ARM64_REG_SP || part == ARM64_REG_LR) return Instruction::kStack;
  for (int number = 0; number < 5; ++number) {
    if (part == ARM64_REG_X0 + number || part == ARM64_REG_W0 + number)
      return Instruction::kFirst << number | (number == 0 ? Instruction::kResult : 0);
  }
  return 0;
}

Flow FlowOnArm64(std::string_view name) {
  if (name == "b" || name == "br") return Flow::kJump;
  if (name == "bl" || name == "blr") return Flow::kCall;
  if (name == "ret") return Flow::kReturn;
  const bool tests = (name.starts_with("cb") || name.starts_with("tb")) && name.ends_with('z');
  return tests || name.starts_with("b.") ? Flow::kBranch : Flow::kOn;
}

class Decoder {
 public:
  Decoder() {
    if (cs_open(kArm64 ? CS_ARCH_ARM64 : CS_ARCH_X86, kArm64 ? CS_MODE_ARM : CS_MODE_64,
                &handle_) != CS_ERR_OK)
      throw Error("cannot decode it");
    cs_option(handle_, CS_OPT_DETAIL, CS_OPT_ON);
    last_ = cs_malloc(handle_);
  }
  Decoder(const Decoder&) = delete;
  ~Decoder() {
    cs_free(last_, 1);
    cs_close(&handle_);
  }

  std::optional<Instruction> At(std::string_view from, uint64_t address) {
    constexpr size_t kLongest = 15;
    const std::string code(from.substr(0, kLongest));  // The file may change.
    const auto* bytes = reinterpret_cast<const uint8_t*>(code.data());
    size_t size = code.size();
    Instruction one{.address = address, .end = address};
    if (!cs_disasm_iter(handle_, &bytes, &size, &one.end, last_)) return std::nullopt;
    one.text = fmt::format("{} {}", last_->mnemonic, last_->op_str);
    kArm64 ? DescribeArm64(one) : DescribeX86(one);
    return one;
  }

 private:
  void DescribeX86(Instruction& one) {
    one.flow = FlowOnX86();
    const cs_x86_op& operand = last_->detail->x86.operands[0];
    if (one.flow != Flow::kOn && one.flow != Flow::kReturn) {
      if (operand.type == X86_OP_IMM) one.target = operand.imm;
      one.slot = operand.type == X86_OP_REG ? loaded_[operand.reg] : SlotOf(operand);
    }
    if (last_->id == X86_INS_MOV && operand.type == X86_OP_REG)
      loaded_[operand.reg] = SlotOf(last_->detail->x86.operands[1]);
    one.emulated = one.target != 0 || (last_->id == X86_INS_PUSH && operand.type == X86_OP_REG);
    cs_regs read{}, written{};
    uint8_t reads = 0, writes = 0;
    cs_regs_access(handle_, last_, read, &reads, written, &writes);
    for (const uint16_t part : std::span(written, writes)) one.writes |= X86RegisterOf(part);
    if (last_->id == X86_INS_TEST) one.writes = 0;  // Capstone 4 has some forms wrong.
  }

  // Capstone 4 has the registers that these write wrong, so we go by the operands.
  void DescribeArm64(Instruction& one) {
    const cs_arm64& detail = last_->detail->arm64;
    const std::span operands(detail.operands, detail.op_count);
    const std::string_view name = last_->mnemonic;
    one.flow = FlowOnArm64(name);
    one.emulated = one.flow != Flow::kOn || name.starts_with("adr");
    if (one.flow != Flow::kOn && one.flow != Flow::kReturn && !operands.empty()) {
      if (operands.back().type == ARM64_OP_IMM) one.target = operands.back().imm;
      if (one.target == 0) one.slot = loaded_[operands[0].reg];
    }
    // `paciasp` signs the link register, and has no operands.
    if (operands.empty() && name != "nop") one.writes = Instruction::kStack;
    if (one.flow != Flow::kOn || operands.empty()) return;
    const bool only_reads =
        name.starts_with("st") || name.ends_with("cmp") || name == "cmn" || name == "tst";
    const size_t written = only_reads ? 0 : name.starts_with("ldp") ? 2 : 1;
    for (const cs_arm64_op& operand : operands) {
      if (operand.type == ARM64_OP_MEM && detail.writeback)
        one.writes |= Arm64RegisterOf(operand.mem.base);
      if (operand.type == ARM64_OP_REG && &operand < operands.data() + written)
        one.writes |= Arm64RegisterOf(operand.reg);
    }
    if (written == 1 && operands.size() >= 2) {
      const cs_arm64_op& from = operands[1];
      const bool moved = name == "mov" && from.type == ARM64_OP_REG;
      const int64_t slot = from.type == ARM64_OP_MEM ? from.mem.disp
                           : moved                   ? loaded_[from.reg]
                                                     : 0;
      loaded_[operands[0].reg] = slot;
    }
  }

  Flow FlowOnX86() const {
    if (last_->id == X86_INS_JMP) return Flow::kJump;
    if (last_->id == X86_INS_CALL) return Flow::kCall;
    if (cs_insn_group(handle_, last_, CS_GRP_RET)) return Flow::kReturn;
    return cs_insn_group(handle_, last_, CS_GRP_JUMP) ? Flow::kBranch : Flow::kOn;
  }

  csh handle_ = 0;
  cs_insn* last_ = nullptr;
  std::map<int, int64_t> loaded_;  // The slot that each was last loaded from.
};

}  // namespace

std::optional<Instruction> DecodeOne(std::string_view code, uint64_t address) {
  thread_local Decoder decoder;
  return decoder.At(code, address);
}

std::vector<Instruction> Decode(const ElfImage& image, uint64_t address, uint64_t bytes) {
  constexpr size_t kMost = 2000;
  Decoder decoder;
  std::vector<Instruction> code;
  for (uint64_t at = address; at - address < bytes && code.size() < kMost; at = code.back().end) {
    std::optional<Instruction> one = decoder.At(image.From(at), at);
    if (!one) break;
    code.push_back(std::move(*one));
  }
  return code;
}

std::vector<Instruction> Reachable(const ElfImage& image, uint64_t address) {
  constexpr size_t kMost = 400;
  Decoder decoder;
  std::vector<Instruction> code;
  std::set<uint64_t> seen;
  for (std::deque starts = {address}; !starts.empty(); starts.pop_front()) {
    for (uint64_t at = starts.front(); code.size() < kMost && seen.insert(at).second;) {
      const std::optional<Instruction> one = decoder.At(image.From(at), at);
      // A branch straight to a call is how a function gives up, and another's code may follow.
      if (!one || (one->flow == Flow::kCall && at == starts.front() && at != address)) break;
      code.push_back(*one);
      if (one->flow != Flow::kCall && one->target != 0) starts.push_back(one->target);
      if (one->flow == Flow::kJump || one->flow == Flow::kReturn) break;
      at = one->end;
    }
  }
  return code;
}

}  // namespace stitch
