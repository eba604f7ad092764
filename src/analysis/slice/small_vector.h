// A list of plain values that keeps its first few in itself. Unlike absl::InlinedVector it always
// holds a pointer to them, so no access branches on where they are: see
// journal/slicer/slicer-speed.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <memory>
#include <type_traits>
#include <utility>

namespace stitch::slice {

template <typename T, uint32_t kInline>
class SmallVector {
 public:
  using value_type = T;

  // NOLINTNEXTLINE(modernize-use-equals-default): that would let `{}` fill the room with zeros.
  SmallVector() {}
  SmallVector(const T* first, const T* last) { assign(first, last); }
  SmallVector(const SmallVector& other) : SmallVector(other.begin(), other.end()) {}
  SmallVector(SmallVector&& other) noexcept { *this = std::move(other); }
  SmallVector& operator=(const SmallVector& other) {
    if (this != &other) assign(other.begin(), other.end());
    return *this;
  }
  SmallVector& operator=(SmallVector&& other) noexcept {
    Release();
    data_ = other.spilled() ? other.data_ : room();
    std::memcpy(room_, other.room_, other.spilled() ? sizeof(uint32_t) : other.size_ * sizeof(T));
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, kInline);
    other.data_ = other.room();
    return *this;
  }
  ~SmallVector() { Release(); }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T* data() { return data_; }
  const T* data() const { return data_; }
  T* begin() { return data_; }
  const T* begin() const { return data_; }
  T* end() { return data_ + size_; }
  const T* end() const { return data_ + size_; }
  auto rbegin() const { return std::reverse_iterator(end()); }
  auto rend() const { return std::reverse_iterator(begin()); }
  T& operator[](size_t index) { return data_[index]; }
  const T& operator[](size_t index) const { return data_[index]; }
  T& front() { return *data_; }
  const T& front() const { return *data_; }
  T& back() { return end()[-1]; }
  const T& back() const { return end()[-1]; }

  [[gnu::always_inline]] T& emplace_back() {
    if (size_ == capacity_) [[unlikely]]
      Grow(size_ + 1);
    return *new (data_ + size_++) T;
  }
  [[gnu::always_inline]] void push_back(T value) { emplace_back() = value; }
  void pop_back() { --size_; }
  void clear() { size_ = 0; }
  void resize(size_t size) {
    size_ = std::min<size_t>(size_, size);
    while (size_ < size) push_back({});
  }
  void assign(const T* first, const T* last) {
    size_ = 0;
    if (last - first > capacity_) Grow(last - first);
    size_ = std::copy(first, last, data_) - data_;
  }
  T* insert(const T* place, T value) {
    const size_t index = place - data_;
    emplace_back();
    std::copy_backward(data_ + index, end() - 1, end());
    return &(data_[index] = value);
  }
  [[gnu::always_inline]] T* erase(T* first, T* last) {
    if (first != last && last != end()) std::copy(last, end(), first);
    size_ -= last - first;
    return first;
  }
  [[gnu::always_inline]] T* erase(T* place) { return erase(place, place + 1); }
  // The same for a long queue, of which it moves the shorter side. So any entry may move.
  [[gnu::always_inline]] void EraseFromQueue(T* place) {
    if (!spilled() || place - begin() >= end() - place - 1) return void(erase(place));
    std::copy_backward(begin(), place, place + 1);
    set_skipped(skipped() + 1);
    ++data_;
    --size_;
    --capacity_;
  }

 private:
  static_assert(std::is_trivially_copyable_v<T> && kInline * sizeof(T) >= sizeof(uint32_t));

  T* room() { return reinterpret_cast<T*>(room_); }
  bool spilled() const { return data_ != reinterpret_cast<const T*>(room_); }
  // Once it has spilled, its room holds the number of unused places before `data_`.
  uint32_t skipped() const {
    uint32_t count;
    std::memcpy(&count, room_, sizeof count);
    return count;
  }
  void set_skipped(uint32_t count) { std::memcpy(room_, &count, sizeof count); }
  void Release() {
    if (spilled()) [[unlikely]]
      std::allocator<T>().deallocate(data_ - skipped(), capacity_ + skipped());
  }
  [[gnu::noinline]] void Grow(size_t least) {
    const size_t capacity = std::max<size_t>(least, 2 * size_t{capacity_});
    T* const larger = std::allocator<T>().allocate(capacity);
    std::copy(begin(), end(), larger);
    Release();
    data_ = larger;
    set_skipped(0);
    capacity_ = capacity;
  }

  T* data_ = room();
  uint32_t size_ = 0;
  uint32_t capacity_ = kInline;
  alignas(T) std::byte room_[kInline * sizeof(T)];
};

}  // namespace stitch::slice
