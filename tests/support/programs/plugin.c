/* With -DDRIVER, a program that loads a model as a plug-in. Without, that model. */
#ifdef DRIVER
#include <dlfcn.h>

int main(int count, char **words) {
    void *model = dlopen(words[1], RTLD_NOW);
    return model ? ((int (*)(void))dlsym(model, "run"))() : 99;
}
#else
#include <gridlink.h>

int run(void) {
    double lon[] = {0, 180, 360}, lat[] = {-90, 90};
    gridlink_domain domain = {0};
    return gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 3), GRIDLINK_ARRAY(lat, 2), 0);
}
#endif
