#include "trace/collector/languages/v8/heap.h"

#include "trace/collector/languages/text.h"

namespace stitch {
namespace {

// These are the same in every known release.
constexpr int kWord = 8;
constexpr int kMapType = 12;
constexpr int kOuterContext = 24;
constexpr int kFunctionTypes = 17;
constexpr int kFirstNonString = 128, kNoType = 1 << 16;
constexpr int kStringLength = 12, kStringBody = 16;
constexpr int kOneByte = 8, kForms = 8;
enum Form : uint8_t { kFlat = 0, kJoined = 1, kSliced = 3, kAlias = 5 };

}  // namespace

V8Heap::V8Heap(const Running& process) : memory_(process.memory) {
  const auto exports = process.file.ExportsFrom("v8dbg_");
  // The rest of a name is the field's type, which changes often.
  const auto value = [&](const std::string& start) {
    const auto found = exports.lower_bound("v8dbg_" + start);
    if (found == exports.end() || !found->first.starts_with("v8dbg_" + start))
      throw Error("it does not export v8dbg_{}", start);
    return process.file.Read<int32_t>(found->second);
  };
  const auto field = [&](const std::string& name) {
    const int index = value("class_" + name) / kWord;
    if (index <= 0 || index >= std::ssize(Fields())) throw Error("its {} is out of place", name);
    return index;
  };
  if (value("TaggedSize") != kWord) throw Error("it compresses its pointers");
  shared_ = field("JSFunction__shared__");
  context_ = field("JSFunction__context__");
  name_or_scope_ = field("SharedFunctionInfo__name_or_scope_info__");
  script_ = field("SharedFunctionInfo__script_");
  script_name_ = value("class_Script__name__");
  scope_locals_ = value("scopeinfo_idx_ncontextlocals") % kWord;
  scope_first_ = value("scopeinfo_idx_first_vars") % kWord;
  function_type_ = value("type_JSFunction__") % kNoType;
  shared_type_ = value("type_SharedFunctionInfo__");
  scope_type_ = value("type_ScopeInfo__");
  undefined_type_ = value("type_Oddball__");
  script_type_ = value("type_Script__");
}

int V8Heap::TypeByMap(uint64_t map) const {
  return IsObject(map) ? memory_.Read<uint16_t>(map - 1 + kMapType) : kNoType;
}

int V8Heap::TypeOf(uint64_t object) const {
  return IsObject(object) ? TypeByMap(Field(object, 0)) : kNoType;
}

uint64_t V8Heap::SharedOf(uint64_t function, uint64_t context) const {
  constexpr int kMostBlocks = 8;
  const auto fields = memory_.Read<Fields>(function - 1);
  // One that has just been moved begins with its new address, and is otherwise as it was.
  const int type = TypeByMap(IsObject(fields[0]) ? fields[0] : memory_.Word(fields[0]));
  if (type < function_type_ || type >= function_type_ + kFunctionTypes) return 0;
  // Another closure may have been made in its place, but hardly with the same context.
  for (int blocks = 0; blocks < kMostBlocks; ++blocks, context = Field(context, kOuterContext)) {
    if (context == fields[context_]) return fields[shared_];
  }
  return 0;
}

V8Heap::Definition V8Heap::DefinitionOf(uint64_t shared) const {
  const auto fields = memory_.Read<Fields>(shared - 1);
  return {fields[name_or_scope_], fields[script_]};
}

bool V8Heap::IsString(uint64_t object) const { return TypeOf(object) < kFirstNonString; }

std::string V8Heap::String(uint64_t object, int& parts_left) const {
  const int type = TypeOf(object);
  if (type >= kFirstNonString || --parts_left < 0) return "";
  const auto length = memory_.Read<uint32_t>(object - 1 + kStringLength);
  if (type % kForms == kFlat)
    return WideText(memory_, object - 1 + kStringBody, length, type & kOneByte ? 1 : 2);
  if (type % kForms != kJoined && type % kForms != kSliced && type % kForms != kAlias) return "";
  std::string first = String(Field(object, kStringBody), parts_left);
  const uint64_t second = Field(object, kStringBody + kWord);
  if (type % kForms == kJoined) return first + String(second, parts_left);
  if (type % kForms == kAlias) return first;
  return first.substr(std::min(second >> 32, first.size()), length);
}

std::string V8Heap::String(uint64_t object) const {
  int parts_left = 32;
  std::string text = String(object, parts_left);
  return parts_left < 0 ? "" : text;
}

// After its variables a scope has the function's name, the one that the parser inferred, and in
// older releases where its text begins and ends. Flags that are not exported say which are there.
V8Heap::Tail V8Heap::TailOf(uint64_t scope) const {
  constexpr int kMostNamesInline = 75, kMostSlots = 6;
  const auto locals = static_cast<uint16_t>(Field(scope, kWord * (1 + scope_locals_)) >> 32);
  const int first = 1 + scope_first_ + locals + (locals < kMostNamesInline ? locals : 1);
  std::vector<uint64_t> tail = memory_.Words(scope - 1 + sizeof(uint64_t) * first, kMostSlots);
  const auto is_other = [&](uint64_t word) {
    return IsObject(word) && !IsString(word) && TypeOf(word) != undefined_type_;
  };
  const auto other = std::ranges::find_if(tail, is_other);
  return {{tail.begin(), other}, other != tail.end() && TypeOf(*other) == scope_type_ ? *other : 0};
}

std::string V8Heap::NameOf(const Definition& function) const {
  if (TypeOf(function.name_or_scope) != scope_type_) return String(function.name_or_scope);
  for (const uint64_t word : TailOf(function.name_or_scope).words) {
    if (std::string name = String(word); !name.empty()) return name;
  }
  return "";
}

std::string V8Heap::NameAround(const Definition& function) const {
  constexpr int kMostScopes = 6;
  std::string name;
  uint64_t scope = TypeOf(function.name_or_scope) == scope_type_ ? function.name_or_scope : 0;
  for (int count = 0; count < kMostScopes && scope != 0 && name.empty(); ++count) {
    scope = TailOf(scope).outer;
    name = NameOf({scope});
  }
  return name;
}

int64_t V8Heap::LineOf(const Definition& function) const {
  constexpr int kStartInHead = 3, kSource = 8;
  constexpr uint64_t kFarthest = 1 << 20;
  if (TypeOf(function.name_or_scope) != scope_type_) return 0;
  uint64_t start = Field(function.name_or_scope, kWord * (1 + kStartInHead));
  if (scope_first_ == kStartInHead) {
    const std::vector<uint64_t> tail = TailOf(function.name_or_scope).words;
    if (tail.size() < 2) return 0;
    start = tail[tail.size() - 2];
  }
  const uint64_t source = Field(function.script, kSource), letters = start >> 32;
  const int type = TypeOf(source);
  if (IsObject(start) || letters > kFarthest || type >= kFirstNonString || type % kForms != kFlat)
    return 0;
  const uint64_t text = source - 1 + kStringBody;
  return 1 + (type & kOneByte ? std::ranges::count(memory_.Bytes(text, letters), '\n')
                              : std::ranges::count(memory_.Array<char16_t>(text, letters), u'\n'));
}

std::optional<std::string> V8Heap::FileOf(const Definition& function) const {
  if (TypeOf(function.script) != script_type_) return std::nullopt;
  return String(Field(function.script, script_name_));
}

}  // namespace stitch
