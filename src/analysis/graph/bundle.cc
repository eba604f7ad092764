#include "analysis/graph/bundle.h"

#include "base/core/error.h"

namespace stitch {

void BundleWriter::Add(PackedHop hop, uint64_t tag) {
  if (&hop.labels() != labels_) {
    End();
    labels_ = &hop.labels();
    used_.assign(labels_->bitmap_bytes(), 0);
    out_.Fixed<uint32_t>(0);
    begin_ = out_.size();
  }
  for (WireReader in(hop.references()); !in.done();) {
    const uint64_t index = in.Varint();
    if (index / 8 >= used_.size()) throw Error("a hop's label is past the last one");
    used_[index / 8] |= static_cast<char>(1 << index % 8);
  }
  WireCursor out = out_.Open(20 + hop.bytes().size());
  out.Varint(tag);
  out.Varint(hop.bytes().size());
  out.Raw(hop.bytes());
  out_.Close(out);
}

void BundleWriter::End() {
  if (labels_ == nullptr) return;
  out_.Patch<uint32_t>(begin_ - sizeof(uint32_t), out_.size() - begin_);
  std::exchange(labels_, nullptr)->Encode(used_, out_);
}

}  // namespace stitch
