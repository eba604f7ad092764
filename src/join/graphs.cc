#include "join/graphs.h"

#include "base/hash.h"
#include "base/lz4_block.h"
#include "base/version.h"
#include "graph/fields.h"
#include "join/blame.h"
#include "join/piece.h"

namespace stitch {
namespace join {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kBlockBytes = 64 << 10;

class GraphsReader {
 public:
  explicit GraphsReader(std::string_view graphs) : in_(graphs) {
    if (graphs.empty()) return;
    ExpectVersion(in_, kVersion, "a block of stored requests");
    window_ = in_.Signed();
  }

  Window window() const { return window_; }

  // The next tree, in a block that reaches `hash`. It is valid until the next call.
  const Tree* Next(uint64_t hash) {
    while (trees_.done()) {
      if (in_.done()) return nullptr;
      const auto last_hash = in_.Fixed<uint64_t>();
      const size_t size = in_.Varint();
      const std::string_view compressed = in_.String();
      if (last_hash >= hash) Open(compressed, size);
    }
    tree_.Decode(trees_);
    return &tree_;
  }

 private:
  void Open(std::string_view compressed, size_t size) {
    DecompressLz4(compressed, size, "a block of stored requests", block_);
    trees_ = WireReader(block_);
  }

  WireReader in_;
  Window window_ = 0;
  std::string block_;
  WireReader trees_{{}};
  Tree tree_;
};

}  // namespace

uint64_t GraphsWriter::Add(const Tree& tree) {
  if (block_.size() >= kBlockBytes) Flush();
  const size_t begin = block_.size();
  tree.Encode(block_);
  last_hash_ = tree.hash;
  return HashBytes(block_.view().substr(begin), window_);
}

std::string GraphsWriter::Finish() {
  if (block_.size() > 0) Flush();
  return out_.Take();
}

void GraphsWriter::Flush() {
  if (out_.size() == 0) {
    out_.Fixed(kVersion);
    out_.Signed(window_);
  }
  out_.Fixed(last_hash_);
  out_.Varint(block_.size());
  out_.String(CompressLz4(block_.view(), compressed_));
  block_.Clear();
}

}  // namespace join

void ForEachRequest(std::string_view graphs, const std::function<void(const Request&)>& visit) {
  join::GraphsReader reader(graphs);
  join::Blamer blamer;
  while (const join::Tree* tree = reader.Next(0)) {
    blamer.DecodeHops(*tree);
    visit(blamer.Blame(*tree, reader.window()));
  }
}

std::optional<std::string> FindRequest(std::string_view graphs, RequestId id) {
  join::GraphsReader reader(graphs);
  if (reader.window() != id.window) return std::nullopt;
  const join::Tree* tree = reader.Next(id.hash);
  while (tree != nullptr && tree->hash < id.hash) tree = reader.Next(id.hash);
  if (tree == nullptr || tree->hash != id.hash) return std::nullopt;
  join::GraphsWriter writer(id.window);
  writer.Add(*tree);
  return writer.Finish();
}

}  // namespace stitch
