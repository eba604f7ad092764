#include "trace/collector/languages/java/code_cache.h"

#include <algorithm>

#include "trace/collector/languages/frames.h"

namespace stitch {
namespace {

constexpr size_t kMostMarks = 1 << 15;
constexpr size_t kMostInlined = 64;

}  // namespace

CodeCache::CodeCache(const JavaVm& vm)
    : vm_(vm),
      loops_(vm.memory()),
      low_(vm.Static("CodeCache._low_bound")),
      high_(vm.Static("CodeCache._high_bound")),
      compile_id_(vm.Offset("nmethod._compile_id")) {
  constexpr uint32_t kMostHeaps = 8;
  const uint64_t list = vm.Static("CodeCache._heaps");
  const uint32_t count = std::min(vm.Get<uint32_t>(list, "GrowableArrayBase._len"), kMostHeaps);
  for (const uint64_t heap :
       vm.memory().Array<uint64_t>(vm.Get(list, "GrowableArray<int>._data"), count)) {
    const uint64_t code = heap + vm.Offset("CodeHeap._memory");
    heaps_.push_back({vm.Get(code, "VirtualSpace._low_boundary"),
                      vm.Get(code, "VirtualSpace._high_boundary"),
                      vm.Get(heap + vm.Offset("CodeHeap._segmap"), "VirtualSpace._low_boundary"),
                      vm.Get<uint32_t>(heap, "CodeHeap._log2_segment_size") % 32});
  }
}

// Each segment of a heap has a byte that says how far to go back towards its block's first.
uint64_t CodeCache::HeaderOf(uint64_t address) const {
  constexpr uint8_t kFree = 0xFF;
  constexpr int kMostHops = 128;
  for (const Heap& heap : heaps_) {
    if (address < heap.low || address >= heap.high) continue;
    uint64_t segment = (address - heap.low) >> heap.segment_bits;
    for (int hops = 0; hops < kMostHops; ++hops) {
      const auto back = vm_.memory().Read<uint8_t>(heap.segments + segment);
      if (back == kFree) break;
      if (back == 0) return heap.low + (segment << heap.segment_bits) + vm_.SizeOf("HeapBlock");
      segment -= back;
    }
  }
  return 0;
}

CodeBlob CodeCache::ReadBlob(uint64_t header) const {
  constexpr int32_t kMostWords = 1 << 16;
  CodeBlob blob{.header = header};
  if (vm_.Has("CodeBlob._code_begin")) {
    blob.begin = vm_.Get(header, "CodeBlob._code_begin");
  } else {
    blob.begin = header + vm_.Get<uint32_t>(header, "CodeBlob._code_offset");
  }
  blob.end = header + vm_.Get<uint32_t>(header, "CodeBlob._data_offset");
  blob.frame_bytes =
      8 * std::clamp(vm_.Get<int32_t>(header, "CodeBlob._frame_size"), 0, kMostWords);
  const std::string name = vm_.memory().Text(vm_.Get(header, "CodeBlob._name"));
  if (name == "Interpreter") blob.kind = CodeBlob::Kind::kInterpreter;
  if (name.starts_with("StubRoutines")) blob.kind = CodeBlob::Kind::kRoutines;
  if (name == "nmethod" || name == "native nmethod") ReadMethod(blob);
  return blob;
}

void CodeCache::ReadMethod(CodeBlob& blob) const {
  const uint64_t header = blob.header;
  const auto number = [&](std::string_view field) { return vm_.Get<uint32_t>(header, field); };
  blob.kind = CodeBlob::Kind::kMethod;
  blob.compile_id = number("nmethod._compile_id");
  blob.checked = SteadyClock();
  blob.method = vm_.Get(header, "nmethod._method CompiledMethod._method");
  blob.body = blob.begin + vm_.Get<int16_t>(header, "CodeBlob._frame_complete_offset");
  blob.stubs = header + number("nmethod._stub_offset");
  uint64_t marks = number("nmethod._scopes_pcs_offset"), marks_end = 0;
  if (vm_.Has("nmethod._immutable_data")) {
    const uint64_t data = vm_.Get(header, "nmethod._immutable_data");
    marks += data;
    marks_end = blob.scopes = data + number("nmethod._scopes_data_offset");
    blob.metadata =
        vm_.Has("CodeBlob._mutable_data")
            ? vm_.Get(header, "CodeBlob._mutable_data") + number("CodeBlob._relocation_size")
            : blob.end + vm_.Get<uint16_t>(header, "nmethod._metadata_offset");
  } else {
    marks += header;
    marks_end = header + number("nmethod._dependencies_offset");
    blob.scopes = vm_.Get(header, "CompiledMethod._scopes_data_begin");
    blob.metadata = header + number("nmethod._metadata_offset");
  }
  blob.marks = vm_.memory().Array<CodeBlob::Mark>(
      marks, std::min((marks_end - marks) / sizeof(CodeBlob::Mark), kMostMarks));
  std::erase_if(blob.marks, [&](const CodeBlob::Mark& mark) {
    return mark.scope == 0 || mark.offset > blob.end - blob.begin;
  });
  std::ranges::sort(blob.marks, {}, &CodeBlob::Mark::offset);
}

CodeBlob* CodeCache::BlobAt(uint64_t address, Nanos trusted) {
  if (const auto known = blobs_.upper_bound(address);
      known != blobs_.end() && known->second->begin <= address) {
    CodeBlob& blob = *known->second;
    const Nanos now = SteadyClock();
    if (blob.kind != CodeBlob::Kind::kMethod || now - blob.checked < trusted) return &blob;
    blob.checked = now;
    if (vm_.memory().Read<uint32_t>(blob.header + compile_id_) == blob.compile_id) return &blob;
    blobs_.erase(known);
  }
  const uint64_t header = HeaderOf(address);
  if (header == 0) return nullptr;
  auto blob = std::make_unique<CodeBlob>(ReadBlob(header));
  if (blob->begin < header || address < blob->begin || address >= blob->end) return nullptr;
  bytes_ += sizeof(CodeBlob) + blob->marks.capacity() * sizeof(CodeBlob::Mark);
  blobs_.erase(blobs_.upper_bound(blob->begin), blobs_.upper_bound(blob->end));
  const uint64_t end = blob->end;
  return (blobs_[end] = std::move(blob)).get();
}

// A scope begins with where its caller's is, and the number of its method.
CodeBlob::Methods CodeCache::MethodsOf(const CodeBlob& blob, const CodeBlob::Mark& mark) const {
  constexpr size_t kTwoNumbers = 10;
  CodeBlob::Methods methods;
  for (uint32_t scope = mark.scope; scope != 0 && methods.size() < kMostInlined;) {
    const std::string bytes = vm_.memory().Bytes(blob.scopes + scope, kTwoNumbers);
    std::string_view stream = bytes;
    scope = vm_.TakeNumber(stream);
    methods.push_back(
        vm_.memory().Word(blob.metadata + (vm_.TakeNumber(stream) - 1) * sizeof(uint64_t)));
  }
  if (methods.back() != blob.method) methods.clear();
  return methods;
}

// Nothing says which of the inlined methods an instruction between two marks came from. The usual
// guess is the next mark's, which may not have begun. This gives only those that run at both.
CodeBlob::Methods CodeCache::MethodsBetween(CodeBlob& blob, Loops::Around marks) {
  CodeBlob::Methods common = MethodsAt(blob, blob.begin + marks.before->offset);
  const CodeBlob::Methods after = MethodsAt(blob, blob.begin + marks.after->offset);
  const auto differ = std::mismatch(common.rbegin(), common.rend(), after.rbegin(), after.rend());
  common.erase(common.begin(), differ.first.base());
  return common;
}

CodeBlob::Methods CodeCache::MethodsAt(CodeBlob& blob, uint64_t address) {
  constexpr uint32_t kHot = 3;  // Samples. Following its loops is not worth it for fewer.
  if (const auto known = blob.methods.find(address); known != blob.methods.end())
    return known->second;
  const auto next =
      std::ranges::lower_bound(blob.marks, address - blob.begin, {}, &CodeBlob::Mark::offset);
  CodeBlob::Methods methods = {blob.method};
  if (blob.MarkAt(address) != nullptr) {
    methods = MethodsOf(blob, *next);
  } else {
    if (next != blob.marks.begin() && next != blob.marks.end())
      methods = MethodsBetween(blob, {&next[-1], &*next});
    if (++blob.unmarked_samples < kHot) return methods;
    if (const auto marks = loops_.MarksAround(blob, address))
      methods = MethodsBetween(blob, *marks);
  }
  bytes_ += kBytesForName;
  return blob.methods[address] = methods;
}

void CodeCache::Forget() {
  blobs_.clear();
  loops_.Forget();
  bytes_ = 0;
}

}  // namespace stitch
